package bootstrap

import (
	"context"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
)

// Prober finds out, in the background, which nodes listen at given addresses.
// It is safe for concurrent use.
type Prober struct {
	Dial Dialer
	// descriptions maps an address to its *formationpb.Description, which is nil while the call runs.
	descriptions sync.Map
}

// Probe reports whether address has answered, and which member of the cluster it
// is, if any. It never blocks: until there is an answer, it starts a call unless one runs.
func (p *Prober) Probe(clusterID, address string) (member *pb.Node, hasAnswered bool) {
	stored, isKnown := p.descriptions.LoadOrStore(address, (*formationpb.Description)(nil))
	if !isKnown {
		go p.refreshDescription(address)
	}
	description := stored.(*formationpb.Description)
	if description.GetRecord().GetClusterId() == clusterID && description.GetNode().GetId() != 0 {
		member = description.Node
	}
	return member, description != nil
}

func (p *Prober) refreshDescription(address string) {
	ctx, cancel := context.WithTimeout(context.Background(), joinTimeout)
	defer cancel()
	if description, err := identifyNode(ctx, p.Dial, address); err == nil {
		p.descriptions.Store(address, description)
	} else {
		p.descriptions.Delete(address)
	}
}

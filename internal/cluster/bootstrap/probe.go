package bootstrap

import (
	"context"
	"slices"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// Prober finds out, in the background, which nodes listen at given addresses.
// It is safe for concurrent use.
type Prober struct {
	Dial Dialer
	// OwnAddress is what the probing node advertises.
	OwnAddress string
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
	// Of the nodes that share a name, another member is the answer. Without one, all must answer.
	endpoints := rpc.ExpandEndpoints(ctx, address)
	descriptions := make([]*formationpb.Description, len(endpoints))
	var calls sync.WaitGroup
	for index, endpoint := range endpoints {
		calls.Go(func() { descriptions[index], _ = identifyNode(ctx, p.Dial, endpoint) })
	}
	calls.Wait()
	index := slices.IndexFunc(descriptions, func(description *formationpb.Description) bool {
		return description.GetNode().GetId() != 0 && description.Node.Address != p.OwnAddress
	})
	if index >= 0 || !slices.Contains(descriptions, nil) {
		p.descriptions.Store(address, descriptions[max(index, 0)])
	} else {
		p.descriptions.Delete(address)
	}
}

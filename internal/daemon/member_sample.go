package daemon

import (
	"math/rand/v2"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	memberSampleSize = 8
	// memberSampleLifetime keeps the cost of a handshake from growing with the cluster.
	memberSampleLifetime = time.Second
)

// memberSample holds the addresses that a new client connection is told.
type memberSample struct {
	mutex     sync.Mutex
	addresses []string
	drawnAt   time.Time
}

func (d *daemon) sampleMemberAddresses() []string {
	s := &d.members
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if started, err := d.admin.GetStartedNode(); err == nil && time.Since(s.drawnAt) > memberSampleLifetime {
		s.addresses, s.drawnAt = nil, time.Now()
		nodes := started.Directory().ListRegisteredNodes()
		for _, index := range rand.Perm(len(nodes)) {
			if len(s.addresses) < memberSampleSize && nodes[index].State != pb.Node_STATE_DRAINING {
				s.addresses = append(s.addresses, nodes[index].Address)
			}
		}
	}
	return s.addresses
}

package fanin

import (
	"fmt"
	"hash/crc32"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// Clients of release 7502f6a have no home gateways. A leader that they flood names fixed relays.

const (
	maxRelayCount = 16
	// adviceIDCount keeps an ID within three bytes of each request.
	adviceIDCount = 1 << 20
	// withdrawalDelay lets a new leader measure the clients that follow its predecessor's advice.
	withdrawalDelay = 5 * time.Second
)

var directAdvice = &pb.RelayAdvice{Id: pb.DirectAdviceID}

// GetRelayAdvice returns nil while clients should keep the advice that they have.
func (m *Meter) GetRelayAdvice() *pb.RelayAdvice { return m.relayAdvice.Load() }

func (m *Meter) updateRelayAdvice(interval time.Duration) {
	switch advisableRate := m.advisable.takeSample(interval); {
	case advisableRate >= m.config.SurgeRate:
		m.calmDuration = 0
		m.relayAdvice.Store(m.newRelayAdvice())
	case advisableRate < 1:
		m.calmDuration = 0
		m.relayAdvice.Store(nil)
	case advisableRate < m.config.SurgeRate*3/4:
		if m.calmDuration += interval; m.calmDuration >= withdrawalDelay {
			m.relayAdvice.Store(directAdvice)
		}
	}
}

// newRelayAdvice uses one seed on all nodes, so that another leader moves few clients.
func (m *Meter) newRelayAdvice() *pb.RelayAdvice {
	advice, digest := &pb.RelayAdvice{}, crc32.NewIEEE()
	for _, node := range rankNodes(*m.nodes.Load(), 0, "", maxRelayCount) {
		if node.Id != uint64(m.self) {
			advice.Relays = append(advice.Relays, &pb.Relay{NodeId: node.Id, Address: node.Address, Weight: 1})
			fmt.Fprintln(digest, node.Id, node.Address)
		}
	}
	if len(advice.Relays) == 0 {
		return directAdvice
	}
	advice.Id = pb.DirectAdviceID + 1 + digest.Sum32()%adviceIDCount
	return advice
}

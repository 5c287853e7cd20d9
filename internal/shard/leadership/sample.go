package leadership

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// encodeHealth reports a rise of a round trip at once, so that a peer does not
// take a slowdown of the whole network for its own.
func (m *Monitor) encodeHealth(own nodeHealth, congestedPeers []ids.NodeID, now time.Duration) *peerpb.HealthSample {
	sample := &peerpb.HealthSample{
		LogSyncMicros: encodeDelay(m.syncs.getQuantile(0.5)), SchedulingDelayMicros: encodeDelay(own.schedulingDelay),
		CoreCount: float32(own.coreCount), AvailableCoreCount: float32(own.availableCoreCount), IsSlow: m.hasSlowVerdict(),
		DiskReadMicros: encodeDelay(own.readTime),
	}
	for _, node := range slices.Sorted(maps.Keys(m.peers)) {
		peer := m.peers[node]
		sample.Links = append(sample.Links, &peerpb.LinkSample{
			NodeId: uint64(node), RoundTripMicros: encodeDelay(max(peer.roundTrips.getQuantile(0.5), peer.roundTrips.getLatest())),
			AgeMicros:        encodeDelay(now - peer.roundTrips.lastTime + peer.roundTrips.getLatest()),
			SentSegmentCount: float32(peer.loss.sent), LostSegmentCount: float32(peer.loss.lost),
			MessageDelayMicros: encodeDelay(own.links[node].delay.getRecent(now)), IsCongested: slices.Contains(congestedPeers, node),
		})
	}
	return sample
}

func encodeDelay(delay time.Duration) uint32 {
	return uint32(min(max(delay.Microseconds(), 0), math.MaxUint32))
}

func decodeDelay(micros uint32) time.Duration { return time.Duration(micros) * time.Microsecond }

func decodeHealth(sample *peerpb.HealthSample, sentAt time.Duration) *nodeHealth {
	health := &nodeHealth{
		logSync: decodeDelay(sample.LogSyncMicros), schedulingDelay: decodeDelay(sample.SchedulingDelayMicros), readTime: decodeDelay(sample.DiskReadMicros),
		coreCount: float64(sample.CoreCount), availableCoreCount: float64(sample.AvailableCoreCount),
		links:  make(map[ids.NodeID]linkHealth, len(sample.Links)),
		isSlow: sample.IsSlow, needsConfirmation: sample.IsSuspect && !sample.IsSlow,
	}
	for _, link := range sample.Links {
		counts := segmentCounts{float64(link.SentSegmentCount), float64(link.LostSegmentCount)}
		health.links[ids.NodeID(link.NodeId)] = linkHealth{
			roundTrip: decodeDelay(link.RoundTripMicros), segmentCounts: counts, measuredAt: sentAt - decodeDelay(link.AgeMicros),
			delay: messageDelay{duration: decodeDelay(link.MessageDelayMicros), observedAt: sentAt}, isCongested: link.IsCongested,
		}
	}
	return health
}

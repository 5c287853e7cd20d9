package leadership

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const updateInterval = 50 * time.Millisecond

// impairment is what slows one modeled node.
type impairment struct {
	sendDelay, syncDelay, timerDelay time.Duration
	lossRate, cpuUtilization         float64
	// linkBytesPerSecond, if set, is the speed of a link that holds all of the node's uncommitted entries.
	linkBytesPerSecond int64
	// readTime is that of an isolated probe, and readQueueDelay the wait of another behind the node's reads.
	readTime, readQueueDelay time.Duration
	isDown                   bool
}

func (i impairment) probeReads(request diskio.ReadProbeRequest) diskio.ReadProbeResult {
	switch {
	case request.MustIsolate && i.readTime > 0:
		return diskio.ReadProbeResult{Duration: i.readTime, IsIsolated: true}
	case request.IsRequired || i.readTime+i.readQueueDelay > 0:
		return diskio.ReadProbeResult{Duration: time.Millisecond + i.readTime + i.readQueueDelay + i.timerDelay}
	}
	return diskio.ReadProbeResult{}
}

// model connects the Monitors of one shard's three voters, whose IDs are 0 to 2. The
// leader's links have a round trip at each update, and the followers' link one each second.
type model struct {
	monitors    [3]*Monitor
	readings    [3]Readings
	segments    [3]struct{ sent, lost float64 }
	impairments [3]impairment
	// leaderImpairment replaces that of whichever node leads, unless it is zero.
	leaderImpairment impairment
	leader           int
	transferCount    int
	now              time.Duration
}

func newModel() *model {
	m := &model{}
	for index := range m.monitors {
		m.monitors[index] = NewMonitor(ids.NodeID(index))
		m.readings[index] = Readings{CoreCount: 8, VoterSets: [][]ids.NodeID{{0, 1, 2}}, GetSegmentCounts: func(ids.NodeID) (int64, int64) {
			return int64(m.segments[index].sent), int64(m.segments[index].lost)
		}}
	}
	m.runFor(10 * time.Second)
	return m
}

func (m *model) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += updateInterval {
		impairments := m.impairments
		if m.leaderImpairment != (impairment{}) {
			impairments[m.leader] = m.leaderImpairment
		}
		if leader := &impairments[m.leader]; leader.linkBytesPerSecond > 0 {
			queuedBytes := cmp.Or(m.monitors[m.leader].GetMaxUncommittedBytes(), 12<<20)
			m.readings[m.leader].UncommittedBytes = queuedBytes
			leader.sendDelay += time.Duration(queuedBytes) * time.Second / time.Duration(leader.linkBytesPerSecond)
		}
		for index, monitor := range m.monitors {
			own, readings := impairments[index], &m.readings[index]
			for peer, other := range impairments {
				if peer != index && !own.isDown && !other.isDown && (index == m.leader || peer == m.leader || m.now%time.Second == 0) {
					roundTrip := time.Millisecond + own.sendDelay + other.sendDelay + own.timerDelay + other.timerDelay
					monitor.ObserveRoundTrip(ids.NodeID(peer), roundTrip, m.monitors[peer].GetSample(), m.now)
				}
			}
			m.segments[index].sent += 50
			m.segments[index].lost += 50 * own.lossRate
			readings.SyncCount++
			readings.SyncDuration += time.Millisecond + own.syncDelay
			readings.CPUUtilization = own.cpuUtilization
			readings.ReadProbe = own.probeReads(monitor.GetReadProbeRequest())
			monitor.ObserveTimerDelay(own.timerDelay)
			monitor.Update(*readings, m.now)
		}
		for offset := 1; offset < 3 && m.monitors[m.leader].GetSlowReason() != ""; offset++ {
			if next := (m.leader + offset) % 3; !impairments[next].isDown && !m.monitors[m.leader].IsSlow(ids.NodeID(next)) {
				m.leader = next
				m.transferCount++
			}
		}
	}
}

var impairmentsByReason = map[string]impairment{
	"round trips": {sendDelay: 150 * time.Millisecond},
	"lose":        {lossRate: 0.05},
	"sync":        {syncDelay: 400 * time.Millisecond},
	"core":        {timerDelay: 60 * time.Millisecond, cpuUtilization: 0.1},
}

func TestImpairedLeaderIsSlowUntilItHasBeenHealthy(t *testing.T) {
	for reason, impaired := range impairmentsByReason {
		m := newModel()
		m.impairments[0] = impaired
		m.runFor(2 * time.Second)
		require.Contains(t, m.monitors[0].GetSlowReason(), reason)
		m.runFor(time.Minute)
		m.impairments[0] = impairment{}
		m.runFor(minRecoveryPeriod)
		require.True(t, m.monitors[2].IsSlow(0), reason)
		m.runFor(5 * time.Second)
		require.False(t, m.monitors[2].IsSlow(0), reason)
		require.Equal(t, 1, m.transferCount, reason)
	}
}

func TestOnlyReadsThatAreSlowInIsolationAndOnOneNodeCauseTransfer(t *testing.T) {
	slow := impairment{readTime: 100 * time.Millisecond}
	for name, test := range map[string]struct {
		impairments   [3]impairment
		leader        impairment
		expectedCount int
	}{
		"slow leader":       {impairments: [3]impairment{slow}, expectedCount: 1},
		"slow follower":     {impairments: [3]impairment{1: slow}},
		"all slow":          {impairments: [3]impairment{slow, slow, slow}},
		"overloaded disk":   {leader: impairment{readTime: 5 * time.Millisecond, readQueueDelay: time.Second}},
		"unconfirmed probe": {leader: impairment{readQueueDelay: time.Second}},
		"overloaded cores":  {leader: impairment{readTime: 100 * time.Millisecond, timerDelay: 60 * time.Millisecond, cpuUtilization: 0.9}},
	} {
		m := newModel()
		m.impairments, m.leaderImpairment = test.impairments, test.leader
		m.runFor(time.Minute)
		require.Equal(t, test.expectedCount, m.transferCount, name)
	}
}

func TestSlowReasonSaysThatSyncHasHung(t *testing.T) {
	m := newModel()
	m.impairments[0] = impairmentsByReason["sync"]
	m.runFor(2 * time.Second)
	m.readings[0].PendingSyncDuration = time.Minute
	m.runFor(updateInterval)
	require.Equal(t, "a sync of its log has hung", m.monitors[0].GetSlowReason())
}

func TestSlowDiskIsFoundWhileAnotherNodeRecovers(t *testing.T) {
	m := newModel()
	m.impairments[0] = impairmentsByReason["lose"]
	m.runFor(2 * time.Second)
	m.impairments = [3]impairment{1: impairmentsByReason["sync"]}
	m.runFor(5 * time.Second)
	require.True(t, m.monitors[1].IsSlow(0))
	require.Equal(t, 2, m.leader)
}

func TestEvenlySlowDisksHideNoOtherImpairment(t *testing.T) {
	for reason, impaired := range impairmentsByReason {
		m, even := newModel(), impairment{syncDelay: 100 * time.Millisecond}
		impaired.syncDelay += even.syncDelay
		m.impairments = [3]impairment{impaired, even, even}
		m.runFor(2 * time.Second)
		require.Equal(t, 1, m.transferCount, reason)
	}
}

func TestEvenlyBusyCoresHideNoPacketLoss(t *testing.T) {
	busy := impairmentsByReason["core"]
	lossy := busy
	lossy.lossRate = severeLossRate
	for expectedCount, others := range []impairment{lossy, busy} {
		m := newModel()
		m.impairments = [3]impairment{lossy, others, others}
		m.runFor(3 * time.Second)
		require.Equal(t, expectedCount, m.transferCount)
	}
}

func TestEvenImpairmentCausesNoTransfer(t *testing.T) {
	for reason, impaired := range impairmentsByReason {
		for phase := time.Duration(0); phase < time.Second; phase += updateInterval {
			m := newModel()
			m.runFor(phase)
			m.impairments = [3]impairment{impaired, impaired, impaired}
			m.runFor(10 * time.Second)
			m.impairments = [3]impairment{}
			m.runFor(10 * time.Second)
			require.Zero(t, m.transferCount, "%s at phase %v", reason, phase)
		}
	}
}

func TestShortBurstsCauseNoTransfer(t *testing.T) {
	m, random := newModel(), rand.New(rand.NewPCG(1, 0))
	for range 100 {
		m.impairments[0] = impairment{sendDelay: 100 * time.Millisecond, syncDelay: time.Duration(random.IntN(1000)) * time.Millisecond}
		m.runFor(time.Duration(random.IntN(600)) * time.Millisecond)
		m.impairments[0] = impairment{}
		m.runFor(time.Second)
	}
	require.Zero(t, m.transferCount)
}

func TestLeaderThatSaturatesItsCoresIsNotSlow(t *testing.T) {
	m := newModel()
	m.leaderImpairment = impairment{timerDelay: 60 * time.Millisecond, cpuUtilization: 0.9}
	m.runFor(time.Minute)
	require.Zero(t, m.transferCount)
}

func TestLeaderThatSaturatesItsShareOfTheCoresYieldsOnlyToMoreCPU(t *testing.T) {
	for expectedCount, peerCoreCount := range []float64{3, 5} {
		m := newModel()
		m.readings[0].AvailableCoreCount, m.readings[1].AvailableCoreCount, m.readings[2].AvailableCoreCount = 2.7, peerCoreCount, peerCoreCount
		m.impairments[0] = impairment{timerDelay: 60 * time.Millisecond, cpuUtilization: 2.7 / 8}
		m.runFor(5 * time.Second)
		require.Equal(t, expectedCount, m.transferCount)
	}
}

func TestLeaderThatSaturatesItsLinkIsSlowOnlyWithAddedDelay(t *testing.T) {
	for _, mebibytesPerSecond := range []int64{5, 20, 40, 100, 400} {
		m := newModel()
		m.leaderImpairment = impairment{linkBytesPerSecond: mebibytesPerSecond << 20}
		m.runFor(time.Minute)
		require.Zero(t, m.transferCount, "%d MiB/s", mebibytesPerSecond)
		require.Equal(t, mebibytesPerSecond <= 40, m.monitors[m.leader].IsLinkFull(), "%d MiB/s", mebibytesPerSecond)
		m.leaderImpairment.sendDelay = 150 * time.Millisecond
		m.runFor(1200 * time.Millisecond)
		require.Equal(t, 1, m.transferCount, "%d MiB/s", mebibytesPerSecond)
	}
}

func TestSlownessThatFollowsLeadershipCausesEverFewerTransfers(t *testing.T) {
	m := newModel()
	m.leaderImpairment = impairment{sendDelay: 150 * time.Millisecond}
	m.runFor(minRecoveryPeriod)
	require.Equal(t, 1, m.transferCount)
	m.runFor(time.Hour)
	m.transferCount = 0
	m.runFor(time.Hour)
	require.LessOrEqual(t, m.transferCount, int(time.Hour/maxRecoveryPeriod))
}

func FuzzHealthSample(f *testing.F) {
	data, err := newModel().monitors[1].GetSample().MarshalVT()
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		sample := &peerpb.HealthSample{}
		if sample.UnmarshalVT(data) != nil {
			return
		}
		m := newModel()
		for range 100 {
			m.now += updateInterval
			m.monitors[0].ObserveRoundTrip(1, time.Millisecond, sample, m.now)
			m.monitors[0].ObserveRoundTrip(2, time.Millisecond, m.monitors[2].GetSample(), m.now)
			m.monitors[0].Update(m.readings[0], m.now)
		}
		require.Empty(t, m.monitors[0].GetSlowReason(), "no report of one peer makes a node slow that has a fast majority")
	})
}

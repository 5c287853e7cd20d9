package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
)

// reportCoreUse makes each node measure the work that limitCore charges it, until undo.
func (s *scenario) reportCoreUse() (undo func()) {
	forwardCounts, isStopped := map[*Machine]int{}, false
	filter := s.Network.Drop(func(packet *Packet) bool {
		forwardCounts[packet.To] += len(packet.Message.Forward.GetRequests())
		return false
	})
	var takeSample func()
	takeSample = func() {
		for _, m := range s.Machines {
			m.CPUUtilization = min(float64(forwardCounts[m])/signals.SampleInterval.Seconds()/float64(coreWritesPerSecond), 1)
		}
		if clear(forwardCounts); !isStopped {
			s.After(signals.SampleInterval, takeSample)
		}
	}
	takeSample()
	return func() { filter.Release(); clear(forwardCounts); isStopped = true }
}

// The excess waits at the gateways, so neither a queue of the leader nor its run queue shows it.
func TestSurgeBehindGatewaysIsRelievedWithinASecond(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const writesPerSecond = coreWritesPerSecond * 3 / 2
		s.SetAutomation(true)
		for _, m := range s.Machines {
			defer s.limitCore(m)()
		}
		defer s.reportCoreUse()()
		load := s.startSurge(writesPerSecond, 10*time.Second)
		s.True(s.RunUntil(func() bool { return s.FindRoute(leftKey).Shard.Id != s.parentID }, 1200*time.Millisecond), "no split")
		hasBacklogOfSecond := s.RunUntil(func() bool { return load.pendingCount > writesPerSecond }, 2*time.Second)
		s.False(hasBacklogOfSecond)
		s.Less(load.pendingCount, writesPerSecond/5)
		s.stopSurge(load)
		s.Len(load.outcomeCounts, 1, "every write applies: %v", load.outcomeCounts)
	}, withNodeCount(6), withUniformDisks)
}

func TestLoadShowsTheWholeSurgeBeforeALoadWindowHasPassed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const baseRate, surgeRate = 800, 8000
		base := s.startSurge(baseRate, time.Second)
		s.RunFor(2 * signals.LoadWindow)
		base.isStopped = true
		load := s.startSurge(surgeRate, time.Second)
		s.RunFor(3 * signals.SampleInterval)
		s.InEpsilon(surgeRate, s.getLeaderStatus(s.leader, s.parentID).Load.WritesPerSecond, 0.15)
		s.stopSurge(load)
	}, withUniformDisks)
}

func TestSteepSurgeShowsOneWindowAfterItsStart(t *testing.T) {
	runScenarios(t, map[string]time.Duration{"early": 0, "late": signals.SampleInterval / 2}, func(s *scenario, offset time.Duration) {
		const baseRate, surgeRate = 800, 50_000
		base := s.startSurge(baseRate, time.Second)
		s.RunFor(signals.LoadWindow + offset)
		base.isStopped = true
		load := s.startSurge(surgeRate, time.Second)
		s.RunFor(signals.SampleInterval * 3 / 2)
		s.InEpsilon(surgeRate, s.getLeaderStatus(s.leader, s.parentID).Load.ArrivalsPerSecond, 0.2)
		s.stopSurge(load)
	}, withUniformDisks)
}

func TestBulkLoadCausesNoRelief(t *testing.T) {
	const callerCount, recordCount, byteRate = 8, 8, 4 << 20
	runScenarios(t, map[string]Capacity{
		"CPU": {CPUBytesPerSecond: 3 * byteRate}, "disk": {DiskBytesPerSecond: 2 * byteRate},
	}, func(s *scenario, capacity Capacity) {
		s.SetAutomation(true)
		limits, end, pendingCount := s.SetCapacity(capacity), s.Elapsed()+4*time.Second, 0
		getKey := func(index int) string { return fmt.Sprintf("p%03d#loaded", index) }
		var sendLoad func(caller int)
		sendLoad = func(caller int) {
			request := &pb.Request{Load: &pb.LoadRequest{}}
			for index := range recordCount {
				request.Load.Records = append(request.Load.Records, &pb.Record{
					Key: []byte(getKey(caller*recordCount + index)), Value: s.drawBytes(surgeValueBytes),
				})
			}
			pendingCount++
			s.FindLeader(getKey(caller*recordCount)).SendWithCost(request, func(*pb.Response) {
				if pendingCount--; s.Elapsed() < end {
					s.After(0, func() { sendLoad(caller) })
				}
			})
		}
		for caller := range callerCount {
			sendLoad(caller)
		}
		s.WaitUntil("the leader's node is saturated", func() bool { return s.leader.running.node.GetLoad().SaturatedResource != 0 })
		s.WaitUntil("the load ends", func() bool { s.forgetPackets(); return s.Elapsed() > end && pendingCount == 0 })
		limits.Release()
		s.Empty(slices.DeleteFunc(s.listEvents(), func(event *pb.Event) bool { return event.ShardId != s.parentID }))
		for index := range callerCount * recordCount {
			s.executeUnrecorded(newDelete(getKey(index)))
		}
	}, withNodeCount(6), withLargeFiles, withUniformDisks)
}

func (s *scenario) drawBytes(count int) []byte {
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(s.Rand().Uint32())
	}
	return data
}

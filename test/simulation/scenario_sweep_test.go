package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
)

const expiringHoldCount = 100

// putExpiringHolds writes liveMiB of rows, and then holds, with higher keys, that expire in a second.
// Each hold has its own partition, because the checker tries every subset of the expiries of one.
func (s *scenario) putExpiringHolds(liveMiB int) (liveRowCount uint64) {
	for index := range 4 * liveMiB {
		s.executeOnce(s.leader, NewPut(fmt.Sprint("live", index, "#row"), strings.Repeat("v", 256<<10)))
	}
	for index := range expiringHoldCount {
		s.executeOnce(s.leader, newPutIfAbsent(fmt.Sprint("zone", index, "#seat"), "held", time.Second))
	}
	s.RunFor(2 * time.Second)
	return s.countRows() - expiringHoldCount
}

func TestExpiredRowsThatScansSkipArePurgedFirst(t *testing.T) {
	runScenario(t, func(s *scenario) {
		liveRowCount := s.putExpiringHolds(1)
		s.RunFor(20 * time.Second)
		s.Equal(liveRowCount+expiringHoldCount, s.countRows())
		for range 300 {
			s.leader.Send(&pb.Request{Scan: &pb.ScanRequest{Start: []byte("zone")}}, func(*pb.Response) {})
			s.RunFor(5 * time.Millisecond)
		}
		s.RunFor(11 * time.Second)
		s.Equal(liveRowCount, s.countRows())
	})
}

func TestNewLeaderKeepsTheWaitForASweepAndContinuesIt(t *testing.T) {
	const liveMiB, sweepInterval = 17, time.Minute
	t.Parallel()
	s := newScenario(t, 1, []scenarioOption{withNodeOptions(func(options *node.Options) { options.Config.SweepInterval = sweepInterval })})
	liveRowCount, isSweeping := s.putExpiringHolds(liveMiB), false
	s.Network.Drop(func(p *Packet) bool {
		isSweeping = isSweeping || len(p.Message.Replica.GetSweepReport().GetNextStoreKey()) > 0
		return false
	})
	s.RunFor(sweepInterval / 2)
	s.other.Kill() // only the leader's reports can restore its wait
	s.other.Start()
	s.RunFor(sweepInterval / 4)
	s.transferLeader(s.parentID, s.other)
	for end := s.Elapsed() + sweepInterval; !isSweeping; s.RunFor(100 * time.Millisecond) {
		s.Less(s.Elapsed(), end, "the new leader has begun no sweep")
	}
	s.transferLeader(s.parentID, s.leader)
	s.Equal(liveRowCount+expiringHoldCount, s.countRows())
	s.RunFor(sweepInterval / 4)
	s.Equal(liveRowCount, s.countRows())
}

func TestRowsFromBeforeASplitOrRestartStartASweep(t *testing.T) {
	runScenarios(t, nameVariants("split", "restart"), func(s *scenario, event string) {
		const rowCount = 16
		for index := range rowCount {
			s.executeOnce(s.leader, newPutIfAbsent(fmt.Sprint("zone", index, "#seat"), strings.Repeat("v", 256<<10), 30*time.Second))
		}
		s.RunFor(15 * time.Second)
		if event == "split" {
			s.parentID = s.completeSplit().RightId
		} else {
			s.rebootAll()
			s.startAll()
		}
		liveRowCount := s.countRows() - rowCount
		s.RunFor(time.Minute)
		s.Equal(liveRowCount, s.countRows())
	}, withNodeOptions(func(options *node.Options) { options.Config.SweepInterval = time.Hour }))
}

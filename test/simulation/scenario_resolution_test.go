package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// The link between the two leaders drops only forwards and their replies, so no election hides the fault.
func TestLockIsResolvedAcrossBrokenLink(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenarios(t, nameVariants("undecided", "committed", "watched"), func(s txnScenario, variant string) {
			request := NewGet(rightSeat)
			if variant == "watched" { // The write of another key asks the home with KIND_QUERY.
				s.establishWatch(s.leader, &pb.WatchRequest{})
				request = NewPut(FormatTxnKey(rightPartition, "b"), "second")
			}
			s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
			if variant == "committed" {
				operation, _ := s.holdStep(txnSteps["release"], newFullCheckout())
				s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operation)
			} else {
				s.prepareTxn(newFullCheckout())
			}
			broken := s.Network.Drop(func(p *Packet) bool {
				return p.From != s.follower && p.To != s.follower && (p.Message.Forward != nil || p.Message.ForwardReply != nil)
			})
			s.follower.Kill()
			s.follower.Start()
			operation := s.sendTxn(s.leader, request)
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operation)
			s.Less(operation.getLatency(), maxLockDelay)
			s.NotEmpty(broken.Packets)
			broken.Release()
		})
	})
}

func TestLockIsResolvedOnNearlyFullDisks(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenarios(t, map[string]bool{"undecided": false, "committed": true}, func(s txnScenario, isCommitted bool) {
			if isCommitted {
				operation, _ := s.holdStep(txnSteps["release"], newFullCheckout())
				s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operation)
			} else {
				s.prepareTxn(newFullCheckout())
			}
			s.follower.Kill()
			for _, m := range []*Machine{s.leader, s.other} {
				defer m.FillDisk(40 << 20)()
			}
			s.RunFor(1500 * time.Millisecond)
			s.Equal(pb.Failure_REASON_DISK_FULL, s.requireOutcome(pb.Outcome_OUTCOME_REJECTED, s.sendTxn(s.leader, NewPut(homeSeat, ""))).Failure.Reason)
			s.Positive(s.leader.Node().GetTxnStats().LockCount + s.other.Node().GetTxnStats().LockCount)
			s.requireOwner(rightSeat, map[bool]string{true: "first"}[isCommitted])
		})
	})
}

// readBehindFullHome reads a seat that an attempt has locked in a healthy shard. Its coordinator has died, and its home's voters have freeBytes.
func (s txnScenario) readBehindFullHome(freeBytes int64, isCommitted bool) *pb.Response {
	voters := s.moveHomeToNewNodes()
	if isCommitted {
		operation, _ := s.holdStep(txnSteps["release"], newFullCheckout())
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operation)
	} else {
		s.prepareTxn(newFullCheckout())
	}
	for _, m := range voters {
		m.FillDisk(freeBytes)
	}
	s.follower.Kill()
	s.RunFor(1500 * time.Millisecond)
	return s.waitForResponse(&s.sendTxn(s.leader, NewGet(rightSeat)).Operation)
}

func TestHomeThatChangesNoRowStillDecides(t *testing.T) {
	t.Parallel()
	for _, owner := range []string{"", "first"} {
		s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
		response := s.readBehindFullHome(2<<20, owner != "")
		s.Nil(response.Failure)
		s.Equal(owner, string(response.Records[0].Value))
	}
}

func TestKnownBugHomeWithoutDiskSpaceKeepsLocks(t *testing.T) {
	t.Parallel()
	s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
	failure := s.readBehindFullHome(512<<10, false).Failure
	if failure != nil {
		s.Contains(failure.Message, fmt.Sprint("waits for free disk space in shard ", s.FindRoute(homeSeat).Shard.Id))
	}
	knownbugs.ExpectFailure(t, "HANG-77", failure != nil, "a read of a locked seat in a healthy shard ended with: "+failure.GetMessage())
}

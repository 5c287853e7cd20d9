package simulation

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func newPartitionWatch(key string, includeExisting bool) *pb.WatchRequest {
	partition := keys.GetPartitionRange([]byte(key))
	return &pb.WatchRequest{Start: partition.Start, End: partition.End, IncludeExisting: includeExisting}
}

func (s *scenario) openWatch(gateway *Machine, request *pb.WatchRequest) *Watcher {
	w := s.NewWatcher(request)
	w.Gateway = gateway
	w.Connect()
	return w
}

// requirePromptWatches starts a watch of key's partition, and resumes it. Each must report a write of key at once.
func (s *scenario) requirePromptWatches(gateway *Machine, key string) {
	const limit = 100 * time.Millisecond
	w := s.openWatch(gateway, newPartitionWatch(key, true))
	s.True(s.RunUntil(func() bool { return w.IsEstablished }, limit), "the watch has not started")
	for _, value := range []string{"started", "resumed"} {
		s.executeUnrecordedThrough(s.leader, NewPut(key, value))
		if value == "resumed" {
			w.Connect()
		}
		s.requireEventWithin(limit, w, pb.WatchEvent_KIND_PUT, key, value)
		w.Disconnect()
	}
}

// The coordinator's release never arrives. The lease precedes the transaction.
func TestWatchStartsAfterAcknowledgedTransaction(t *testing.T) {
	runTxnScenarios(t, map[string]bool{"with records": true, "without": false}, func(s txnScenario, includeExisting bool) {
		s.establishWatch(s.other, &pb.WatchRequest{IncludeExisting: true})
		s.holdRelease()
		start := s.Elapsed()
		w := s.establishWatch(s.other, newPartitionWatch(leftSeat, includeExisting))
		s.Less(s.Elapsed()-start, 1500*time.Millisecond, "the start has not resolved the intent")
		if includeExisting {
			s.requireEventWithin(0, w, pb.WatchEvent_KIND_EXISTING, leftSeat, "first")
		}
		eventCount := len(w.Events)
		checkWatchers(s.Cluster, w)
		s.Len(w.Events, eventCount)
	})
}

func TestStartsThatWaitForLockDelayNoOtherWatch(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.holdRelease()
		s.RunFor(100 * time.Millisecond)
		var blocked []*Watcher
		for index := range 20 {
			request := newPartitionWatch(leftSeat, true)
			request.End = fmt.Append([]byte(leftSeat), index)
			blocked = append(blocked, s.openWatch(s.other, request))
		}
		s.RunFor(10 * time.Millisecond)
		s.requirePromptWatches(s.other, "z#free")
		s.False(blocked[0].IsEstablished)
		checkWatchers(s.Cluster, blocked...)
	})
}

func forgeWatchRequest(position *statepb.WatchCursor_Position) *pb.WatchRequest {
	encoded, _ := (&statepb.WatchCursor{Positions: []*statepb.WatchCursor_Position{position}}).MarshalVT() // cannot fail
	checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%x   false%s", clusterID, encoded))
	return &pb.WatchRequest{Cursor: binary.LittleEndian.AppendUint32(encoded, checksum)}
}

func TestUnservableCursorsAreRefusedAndDelayNoOtherWatch(t *testing.T) {
	type variant struct {
		firstIndex  uint64
		refusalTime time.Duration
	}
	runScenarios(t, map[string]variant{
		"beyond the log":                       {1_000_000, time.Second},
		"before the lease, beside a dead node": {1, 90 * time.Second},
	}, func(s *scenario, v variant) {
		for range 10 {
			s.put(leftKey, "before the lease")
		}
		s.establishWatch(s.leader, &pb.WatchRequest{}).Disconnect()
		s.spare.Kill()
		var refused []*Watcher
		for index := range uint64(8) {
			position := &statepb.WatchCursor_Position{Index: v.firstIndex + index, NodeIds: []uint64{uint64(s.spare.ID), 1000 + index}}
			refused = append(refused, s.openWatch(s.follower, forgeWatchRequest(position)))
		}
		for round := range 5 {
			s.RunFor(100 * time.Millisecond)
			s.requirePromptWatches(s.follower, fmt.Sprint("z#", round))
		}
		for _, w := range refused {
			s.RunUntil(func() bool { return w.Err != nil }, v.refusalTime)
			s.Equal(codes.OutOfRange, status.Code(w.Err), "%v", w.Err)
		}
	}, withNodeCount(4), withUniformDisks)
}

func TestWatchBeginsWithoutRecordThatExpiredDuringOutage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.establishWatch(s.leader, &pb.WatchRequest{}).Disconnect()
		s.executeThrough(s.leader, newPutIfAbsent("p01#hold", "held", time.Second))
		s.rebootAll()
		s.RunFor(3 * time.Second)
		s.startAll()
		var watchers []*Watcher
		for _, m := range s.Machines {
			watchers = append(watchers, s.openWatch(m, newPartitionWatch("p01#hold", true)))
		}
		checkWatchers(s.Cluster, watchers...)
		for _, w := range watchers {
			s.False(slices.ContainsFunc(w.Events, func(event *pb.WatchEvent) bool {
				return event.Kind == pb.WatchEvent_KIND_EXISTING && string(event.Record.Key) == "p01#hold"
			}))
		}
	})
}

// The transaction commits on the condition that the record exists, so nobody may have seen it absent.
func TestWatchStartWaitsForLockOfExpiringRecord(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.executeTxn(newPutIfAbsent(rightSeat, "hold", 100*time.Millisecond))
		checkout, resume := s.prepareTxn(addOperations(newCheckout("first", homeSeat), newCheck(pb.Condition_KIND_PRESENT, rightSeat)))
		s.RunFor(600 * time.Millisecond)
		w := s.openWatch(s.other, newPartitionWatch(rightSeat, true))
		s.RunFor(200 * time.Millisecond)
		s.False(w.IsEstablished)
		resume()
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, checkout)
		s.True(s.RunUntil(func() bool { return w.IsEstablished }, 300*time.Millisecond))
		w.Disconnect()
	})
}

// The first checkout fixes the start's barrier, so the start does not wait for the second as a pending write.
func TestWatchStartWaitsForLaterWriteOfExpiringRecord(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		hold := FormatTxnKey(rightPartition, "hold")
		s.establishWatch(s.leader, &pb.WatchRequest{}).Disconnect()
		s.executeTxn(newPutIfAbsent(hold, "held", 100*time.Millisecond))
		_, resumeFirst := s.prepareTxn(newCheckout("first", homeSeat, rightSeat))
		w := s.openWatch(s.leader, newPartitionWatch(hold, true))
		s.RunFor(50 * time.Millisecond)
		var second *TxnOperation
		resumeSecond := s.suspendTask(s.other, "txn.commit.before", func() {
			second = s.sendTxn(s.other, addOperations(newCheckout("second", homeSeat+"2"), newCheck(pb.Condition_KIND_PRESENT, hold), NewPut(hold, "sold")))
		})
		s.RunFor(450 * time.Millisecond)
		resumeFirst()
		s.RunFor(300 * time.Millisecond)
		resumeSecond()
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, second)
		s.True(s.RunUntil(func() bool { return w.IsEstablished }, time.Second))
		s.requireEventWithin(0, w, pb.WatchEvent_KIND_EXISTING, hold, "sold")
		w.Disconnect()
	})
}

// The gateway has no replica. The partition always has a lock, and each lasts about 100 ms.
func TestWatchStartsAmongOverlappingLocks(t *testing.T) {
	runTxnScenarios(t, map[string]bool{"this release": false, "through v0.5.0": true}, func(s txnScenario, omitsBarrier bool) {
		gateway := s.addNode()
		s.establishWatch(gateway, &pb.WatchRequest{}).Disconnect()
		s.Network.Drop(func(p *Packet) bool {
			if omitsBarrier && p.Message.WatchQuery != nil {
				p.Message.WatchQuery.Barrier = nil
				p.data, _ = p.Message.MarshalVT() // cannot fail
			}
			return false
		})
		s.delayAllLinks(counterLinkDelay)
		var w *Watcher
		for count := range 100 {
			if count == 20 {
				w = s.openWatch(gateway, newPartitionWatch(leftSeat, true))
			}
			s.sendTxn(s.follower, newCheckout("buyer", fmt.Sprint(homeSeat, count), fmt.Sprint(leftSeat, count)))
			s.RunFor(10 * time.Millisecond)
		}
		s.True(w.IsEstablished)
		w.Disconnect()
	})
}

func TestWatchStartsOnNodeThatHasJustJoined(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		added := s.addNode()
		s.Equal(s.leader.Node().GetClusterVersion(), added.Node().GetClusterVersion())
		s.establishWatch(added, &pb.WatchRequest{}).Disconnect()
	})
}

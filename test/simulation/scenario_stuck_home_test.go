package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestPartialScansWaitOnceForAllLocksOfUnavailableHome(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		const lockCount = 3
		s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
		formatSeat := func(index int) string { return FormatTxnKey(rightPartition+index, "a") }
		lost := s.Network.Drop(func(p *Packet) bool {
			return slices.ContainsFunc(listRequests(p.Message.Forward), func(r *pb.Request) bool {
				return (r.Resolution != nil || r.Txn.GetPhase().GetKind() == pb.TxnPhase_KIND_COMMIT) && string(r.FirstKey()) < leftSeat
			})
		})
		for index := range lockCount {
			s.follower.Send(newCheckout("buyer", fmt.Sprint(homeSeat, index), formatSeat(index)), func(*pb.Response) {})
		}
		s.RunFor(3 * time.Second)
		for index := range lockCount {
			partition, startTime := FormatTxnKey(rightPartition+index, ""), s.Elapsed()
			scan := &pb.ScanRequest{Start: []byte(partition), End: []byte(formatSeat(index) + "z"), Limit: 1, FailAtStuckLock: true}
			response := s.sendUnrecorded(s.other, &pb.Request{Scan: scan})
			s.Equal(partition, string(response.Failure.GetLockedPartition()))
			if index > 0 {
				s.Less(s.Elapsed()-startTime, 100*time.Millisecond)
			}
		}
		lost.Release()
	})
}

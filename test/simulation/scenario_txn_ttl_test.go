package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestTTLsOfTransactionCountFromItsCommit(t *testing.T) {
	runTxnScenarios(t, nameVariants("released by the coordinator", "released by a reader"), func(s txnScenario, variant string) {
		const ttl = 3 * time.Second
		if variant == "released by a reader" {
			s.Network.Drop(func(p *Packet) bool { return p.From == s.follower && txnSteps["release"].matchPacket(p) })
		}
		counterKey := FormatTxnKey(rightPartition, "counter")
		hold := addOperations(newPutIfAbsent(homeSeat, "hold", ttl), newPutIfAbsent(leftSeat, "hold", ttl),
			newPutIfAbsent(counterKey, "1", ttl), NewIncrement(counterKey))
		hold.Txn.Mutations = append(hold.Txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: []byte(leftSeat)})
		var response *pb.Response
		resume := s.suspendTask(s.follower, "txn.commit.before", func() { s.follower.Send(hold, func(answer *pb.Response) { response = answer }) })
		s.RunFor(800 * time.Millisecond)
		earliestExpiry := int64(s.Now().Add(ttl))
		resume()
		s.WaitUntil("the transaction ends", func() bool { return response != nil })
		s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome)
		expiry := response.Records[0].ExpiresAtMicros
		s.GreaterOrEqual(expiry, earliestExpiry)
		for _, key := range []string{homeSeat, leftSeat, counterKey} {
			var read *pb.Response
			s.other.Send(NewGet(key), func(answer *pb.Response) { read = answer })
			s.WaitUntil("the read ends", func() bool { return read != nil })
			s.Equal(expiry, read.Records[0].ExpiresAtMicros, key)
		}
		s.RunFor(ttl + time.Second) // The history has no record of the hold.
	})
}

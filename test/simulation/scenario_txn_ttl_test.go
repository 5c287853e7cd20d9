package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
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

// moveHomeToNewNodes leaves the home's shard no voter in common with the others.
func (s txnScenario) moveHomeToNewNodes() (voters []*Machine) {
	homeID := s.FindRoute(homeSeat).Shard.Id
	voters = []*Machine{s.addNode(), s.addNode(), s.addNode()}
	for index, source := range []*Machine{s.follower, s.other, s.leader} {
		s.moveReplica(homeID, source, voters[index])
	}
	return voters
}

func TestClocksOfHomeDoNotSetTTLInHealthyShard(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	for name, injectFault := range map[string]func(voters []*Machine){
		"two are slow": func(voters []*Machine) {
			voters[0].SetClockOffset(-8 * time.Second)
			voters[1].SetClockOffset(-8 * time.Second)
		},
		"one is fast, and one is down": func(voters []*Machine) { voters[0].SetClockOffset(time.Hour); voters[1].Kill() },
	} {
		s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
		injectFault(s.moveHomeToNewNodes())
		s.RunFor(10 * time.Second)
		sentTime := s.Now()
		s.executeUnrecorded(s.follower, addOperations(NewPut(homeSeat, "order"), newPutIfAbsent(leftSeat, "hold", ttl)))
		expiry := ids.Timestamp(s.executeUnrecorded(s.other, NewGet(leftSeat)).Records[0].ExpiresAtMicros)
		s.Greater(expiry.Sub(sentTime), ttl, name)
		s.Less(expiry.Sub(s.Now()), ttl+time.Second, name)
	}
}

func TestTTLsOfTransactionAreEqualBetweenCorrectClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-90 * time.Millisecond, 90 * time.Millisecond} {
		s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
		s.moveHomeToNewNodes()
		for index, m := range s.Machines {
			m.SetClockOffset(offset * time.Duration(2*(index/3)-1))
		}
		s.RunFor(3 * time.Second)
		s.executeUnrecorded(s.follower, addOperations(newPutIfAbsent(homeSeat, "hold", time.Minute), newPutIfAbsent(leftSeat, "hold", time.Minute)))
		s.Equal(s.executeUnrecorded(s.other, NewGet(homeSeat)).Records[0].ExpiresAtMicros, s.executeUnrecorded(s.other, NewGet(leftSeat)).Records[0].ExpiresAtMicros)
	}
}

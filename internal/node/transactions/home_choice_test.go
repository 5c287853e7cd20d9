package transactions

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func newBoundedIncrements(keys ...string) *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for _, key := range keys {
		txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: []byte(key), Delta: 1, Max: new(int64(100))})
	}
	return txn
}

// In a pattern, a key with '+' has a bounded increment and any other a put. Each transaction has its own keys for '*'.
func TestHomeIsPartitionOfMostFrequentKey(t *testing.T) {
	for pattern, expected := range map[string]string{
		"order* seat*": "order", "order* hot": "order", "order* account*+": "account", "hot account*+": "hot",
		"order* account*+ hot+": "hot", "order* hot+ account*+": "hot", "account*+ hot+": "hot", "first+ second+": "first",
		"order* first+ second+": "first", "order* order* account*+": "account",
	} {
		var table keyUseTable
		for index := range 2 * generationUseCount {
			txn := &pb.TxnRequest{}
			for _, key := range strings.Fields(strings.ReplaceAll(pattern, "*", fmt.Sprint(index))) {
				mutation := &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: []byte(key)}
				if strings.HasSuffix(key, "+") {
					mutation = newBoundedIncrements(key).Mutations[0]
				}
				txn.Mutations = append(txn.Mutations, mutation)
			}
			p := newPlan(txn)
			if home := string(p.parts[table.chooseHome(&p)].partition); index > 0 && !strings.HasPrefix(home, expected) {
				require.Failf(t, "unexpected home", "transaction %d of %q has the home %q", index, pattern, home)
			}
		}
		require.LessOrEqual(t, len(table.current)+len(table.previous), 2*(generationUseCount+pb.MaxTxnOperations))
	}
}

func TestRetryWithWriteIDReturnsFirstResultFromAnyHome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newTestNode(t)
		for index, txn := range rapid.SliceOfN(rapid.Custom(drawTxn), 10, 30).Draw(t, "txns") {
			txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: uint64(index + 1), DeadlineMicros: int64(n.scheduler.Now().Add(time.Minute))}
			first := n.runTxn(txn)
			txn.WriteId.InDoubt = true
			require.Equal(t, first.String(), n.runTxn(txn).String())
		}
	})
}

// The values exceed what the first partition keeps of conflicts, so each retry must bring its own.
func TestRetryReturnsLargeConflictOfAnyPartition(t *testing.T) {
	for _, partition := range []string{"order#", "seat#", "tickets#"} {
		n, txn := newTestNode(t), newBoundedIncrements("order#1", "tickets#sold")
		txn.Mutations[0] = &pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: txn.Mutations[0].Key}
		deadline := n.scheduler.Now().Add(time.Minute)
		for _, isRetry := range []bool{false, true} {
			for index := range 4 {
				key := fmt.Append(nil, partition, "large", index)
				if !isRetry {
					n.runTxn(&pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: key, Value: make([]byte, pb.MaxValueBytes)}}})
				}
				txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: key}}
				txn.WriteId = &pb.WriteID{ClientLow: 1, Sequence: uint64(index + 1), DeadlineMicros: int64(deadline), InDoubt: isRetry}
				response := n.runTxn(txn)
				require.Equal(t, pb.MaxValueBytes, len(response.Current.GetValue()), "%s: %v", key, response.Failure)
			}
		}
	}
}

package transactions

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestVersionZeroAndAbsentAreOneRequest(t *testing.T) {
	const absent, versionZero = pb.Condition_KIND_ABSENT, pb.Condition_KIND_VERSION_EQUALS
	for _, secondKey := range []string{"a#2", "b#2"} {
		newTxn := func(first, second pb.Condition_Kind) *pb.TxnRequest {
			return &pb.TxnRequest{
				Conditions:     []*pb.Condition{{Kind: first, Key: []byte("a#1")}, {Kind: second, Key: []byte(secondKey)}},
				Mutations:      []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte("a#1")}},
				IdempotencyKey: []byte("order"),
			}
		}
		n := newTestNode(t)
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, n.runTxn(newTxn(versionZero, absent)).Outcome)
		require.True(t, n.runTxn(newTxn(absent, absent)).Replayed, secondKey)
		require.True(t, n.runTxn(newTxn(absent, versionZero)).Replayed, secondKey)
		require.Equal(t, pb.Failure_REASON_INVALID, n.runTxn(newTxn(absent, pb.Condition_KIND_PRESENT)).Failure.GetReason())

		upgraded := newTestNode(t)
		upgraded.evaluator.SetClusterVersion(ids.ClusterVersion3)
		upgraded.runTxn(newTxn(versionZero, absent))
		upgraded.evaluator.SetClusterVersion(ids.MaxClusterVersion)
		require.True(t, upgraded.runTxn(newTxn(versionZero, absent)).Replayed, secondKey)
	}
}

package splitkvv1

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestReplicationPolicyChanges(t *testing.T) {
	var policy *ReplicationPolicy
	setReplicas := func(count uint32, prefix string) error {
		next, err := policy.ApplyChange(&SetReplicasRequest{ReplicaCount: count, Prefix: []byte(prefix)})
		if err == nil {
			policy = next
		}
		return err
	}
	for _, prefix := range []string{"order/a", "order/", "order/b", "order/"} {
		require.NoError(t, setReplicas(5, prefix))
	}
	require.Equal(t, [][]byte{[]byte("order/")}, policy.Prefixes)
	require.Equal(t, 3, policy.GetReplicaCount(&Shard{Id: 2, End: []byte("order/")}))
	require.Equal(t, 5, policy.GetReplicaCount(&Shard{Id: 2, Start: []byte("order/z")}))
	require.Equal(t, 3, policy.GetReplicaCount(&Shard{Id: 2, Start: []byte("order0")}))
	require.ErrorContains(t, setReplicas(3, "order/a"), `than prefix "order/"`)
	require.ErrorContains(t, setReplicas(5, strings.Repeat("x", MaxKeyBytes+1)), "the limit is")

	for index := 1; index < MaxReplicationPrefixes; index++ {
		require.NoError(t, setReplicas(5, fmt.Sprintf("o%03d", index)))
	}
	require.ErrorContains(t, setReplicas(5, "z"), "which is the limit")
	require.NoError(t, setReplicas(3, "o"))
	require.Equal(t, 3, policy.GetHighestCount())
	require.NoError(t, setReplicas(5, ""))
	require.ErrorContains(t, setReplicas(3, "seat/"), "than the default")
	require.ErrorContains(t, CheckReplicaCount(5, 5, ids.ClusterVersion2), "upgrade every node")
	require.ErrorContains(t, CheckReplicaCount(4, 5, ids.ClusterVersion3), "must be 3 or 5")
}

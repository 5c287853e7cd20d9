package stress_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestNodeSurvivesALoweredOpenFileLimit(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1})
	store := connect(t, cluster)
	node, err := cluster.Admin().GetNode(harness.NewContext(t), &pb.GetNodeRequest{})
	require.NoError(t, err)
	require.NoError(t, unix.Prlimit(int(node.ProcessId), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 512, Max: 512}, nil))
	for range 600 {
		idle, err := net.Dial("tcp", cluster.Endpoints()[0])
		require.NoError(t, err)
		defer idle.Close()
	}
	for range 4 { // enough for a new log segment
		loadRecords(t, store)
	}
}

package cli

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugStatusWaitTrustsEarlierReleaseThatItCannotAsk(t *testing.T) {
	checker, cluster := newClusterWithSilentNode(t)
	// The status of a node of 7744f2b has this load whether or not its voter is damaged.
	cluster.Nodes[0].Load = &pb.NodeLoad{ReplicaCount: 1}
	err := checker.checkOwnReports(t.Context(), cluster, time.Now().Add(time.Hour))
	knownbugs.ExpectFailure(t, "TOOL-2", err == nil, fmt.Sprint("the check of an undialable node of 7744f2b returned the error ", err))
}

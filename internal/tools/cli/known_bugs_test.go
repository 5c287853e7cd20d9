package cli

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugStatusWaitTrustsNodeThatItCannotAsk(t *testing.T) {
	checker, cluster := newClusterWithSilentNode(t)
	cluster.Nodes[0].Load = &pb.NodeLoad{DamagedReplicaCount: 1}
	err := checker.checkOwnReports(t.Context(), cluster, time.Now().Add(time.Hour))
	knownbugs.ExpectFailure(t, "TOOL-2", err == nil, fmt.Sprint("the check of an undialable node with a damaged replica returned the error ", err))
}

package cli

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugStatusWaitTrustsNodeThatItCannotAsk(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	admin, err := adminclient.New(adminclient.Options{Endpoints: []string{address}})
	require.NoError(t, err)
	defer admin.Close()
	err = checkOwnReportsOfVoters(t.Context(), admin, &pb.GetClusterResponse{Nodes: []*pb.NodeStatus{
		{Node: &pb.Node{Id: 2, Address: address}, Live: true, Load: &pb.NodeLoad{DamagedReplicaCount: 1}},
	}})
	knownbugs.ExpectFailure(t, "TOOL-2", err == nil, fmt.Sprint("the check of an undialable node with a damaged replica returned the error ", err))
}

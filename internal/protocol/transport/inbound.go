package transport

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// startTimeout lets a handshake wait for Start. Founding nodes start within
// moments of each other, and a refusal would cost their first elections.
const startTimeout = 2 * time.Second

// CheckHello returns a gRPC status error unless the sender belongs to this
// cluster and means to reach this node. An address is no identity: a wiped
// machine comes back as a new node and must not answer for the old one.
func (t *Transport) CheckHello(hello *peerpb.Hello) error {
	select {
	case <-t.started:
	case <-t.ctx.Done():
	case <-time.After(startTimeout):
	}
	switch {
	case t.ctx.Err() != nil:
		return status.Error(codes.Unavailable, "node is stopping")
	case !t.isStarted():
		return status.Error(codes.Unavailable, "node is starting, or belongs to no cluster yet")
	case hello.ClusterId != t.clusterID:
		return status.Errorf(codes.FailedPrecondition,
			"caller belongs to cluster %.64q, but the node at %s belongs to cluster %q",
			hello.ClusterId, t.options.Address, t.clusterID)
	case ids.NodeID(hello.ToNodeId) != t.nodeID:
		return status.Errorf(codes.FailedPrecondition, "caller expects node %d at %s, but it is node %d",
			hello.ToNodeId, t.options.Address, t.nodeID)
	case hello.FromNodeId == 0 || hello.FromAddress == "":
		return status.Error(codes.InvalidArgument, "hello lacks from_node_id or from_address")
	}
	from, maxVersion := ids.NodeID(hello.FromNodeId), ids.ClusterVersion(hello.MaxClusterVersion)
	err := t.checkPeerRelease(from, hello.FromAddress, ids.Release(hello.Release), maxVersion)
	if err == nil && !slices.Contains(laneNames[:], hello.Lane) {
		return status.Errorf(codes.InvalidArgument, "hello names lane %.64q, which this release lacks", hello.Lane)
	}
	return err
}

// ServeConn delivers the messages of a connection whose hello passed
// CheckHello, until it ends. It closes conn.
func (t *Transport) ServeConn(conn *rpc.Conn, hello *peerpb.Hello) {
	defer conn.Close()
	if !t.addTask() {
		return
	}
	defer t.tasks.Done()
	from := ids.NodeID(hello.FromNodeId)
	t.addresses.LearnAddress(from, hello.FromAddress)
	p, kind := t.getPeer(from), slices.Index(laneNames[:], hello.Lane)
	c := t.newConnection(conn, p)
	p.lanes[kind].addConnection(c)
	p.markAlive()
	p.lanes[kind].serveConnection(c)
}

package server

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const backloggedPrefix = "backlogged"

// backloggedNode leads every shard. It holds the writes under backloggedPrefix, as if they awaited credit.
type backloggedNode struct {
	*fakeNode
	address   atomic.Value
	heldBytes atomic.Int64
}

func (n *backloggedNode) ExecuteBatch(requests kv.RequestBatch, responder Responder) {
	n.Execute(listMessages(requests), responder)
}

func (n *backloggedNode) Execute(requests []*pb.Request, responder Responder) {
	for _, request := range requests {
		response := &pb.Response{Id: request.Id, Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 1}
		if request.GetRoutes != nil {
			nodeID := uint64(testIdentity.NodeID)
			for _, route := range n.shards.List(keys.Range{}) {
				route = route.CloneVT()
				route.Shard.Replicas, route.LeaderNodeId, route.Addresses = []*pb.Replica{{NodeId: nodeID}}, nodeID, []string{n.address.Load().(string)}
				response.Routes = append(response.Routes, route)
			}
		} else if bytes.HasPrefix(request.FirstKey(), []byte(backloggedPrefix)) {
			n.heldBytes.Add(int64(request.SizeVT()))
			continue
		}
		responder.Respond(response)
	}
}

// Each shard's backlog is within the least limit of a flow, and their sum exceeds the connection's window.
func TestBacklogsOfManyShardsDelayNoOtherRequest(t *testing.T) {
	const shardCount, writesPerShard, valueBytes = 80, 40, 12 << 10
	var splitKeys []string
	for index := range shardCount {
		splitKeys = append(splitKeys, fmt.Sprintf("%s%02d", backloggedPrefix, index))
	}
	node := &backloggedNode{fakeNode: newFakeNode(append(splitKeys, "quiet")...)}
	address := startServer(t, node, nil).address
	node.address.Store(address)
	busy, err := client.New(t.Context(), client.Config{Endpoints: []string{address}, Timeout: 20 * time.Second, AttemptTimeout: time.Minute})
	require.NoError(t, err)
	defer busy.Close()
	for len(busy.ListCachedRoutes()) < shardCount {
		_, err = busy.Put(t.Context(), "quiet", nil)
		require.NoError(t, err)
	}

	value := make([]byte, valueBytes)
	for index := range shardCount * writesPerShard {
		request := newPut(0, value)
		request.Txn.Mutations[0].Key = []byte(splitKeys[index%shardCount])
		busy.Submit(request, time.Minute, func(*pb.Response) {})
	}
	for range 10 {
		_, err = busy.Put(t.Context(), "quiet", nil)
		require.NoError(t, err)
	}
	require.Greater(t, node.heldBytes.Load(), int64(maxWindowBytes/2))
}

package server

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/test/knownbugs"
)

const backloggedPrefix = "backlogged"

// backloggedNode leads every shard. It holds the writes under backloggedPrefix, as if they awaited credit.
type backloggedNode struct {
	*fakeNode
	address   atomic.Value
	heldBytes atomic.Int64
	// If writeCost is set, it holds none, and each request takes that much of its only core.
	writeCost time.Duration
	core      sync.Mutex
}

func (n *backloggedNode) ExecuteBatch(requests kv.RequestBatch, responder Responder) {
	n.Execute(listMessages(requests), responder)
}

func (n *backloggedNode) Execute(requests []*pb.Request, responder Responder) {
	n.core.Lock()
	defer n.core.Unlock()
	time.Sleep(time.Duration(len(requests)) * n.writeCost)
	for _, request := range requests {
		response := &pb.Response{Id: request.Id, Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 1}
		if request.GetRoutes != nil {
			nodeID := uint64(testIdentity.NodeID)
			for _, route := range n.shards.List(keys.Range{}) {
				route = route.CloneVT()
				route.Shard.Replicas, route.LeaderNodeId, route.Addresses = []*pb.Replica{{NodeId: nodeID}}, nodeID, []string{n.address.Load().(string)}
				response.Routes = append(response.Routes, route)
			}
		} else if n.writeCost == 0 && bytes.HasPrefix(request.FirstKey(), []byte(backloggedPrefix)) {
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

func TestKnownBugQuietShardWaitsBehindBacklogOnSaturatedCore(t *testing.T) {
	const backlogCount, maxDelay = 30_000, 50 * time.Millisecond
	node := &backloggedNode{fakeNode: newFakeNode("quiet"), writeCost: 50 * time.Microsecond}
	address := startServer(t, node, nil).address
	node.address.Store(address)
	busy, err := client.New(t.Context(), client.Config{Endpoints: []string{address}, Timeout: time.Minute, AttemptTimeout: time.Minute})
	require.NoError(t, err)
	defer busy.Close()

	var answerCount atomic.Int64
	for range backlogCount {
		request := newPut(0, make([]byte, 200))
		request.Txn.Mutations[0].Key = []byte(backloggedPrefix)
		busy.Submit(request, time.Minute, func(*pb.Response) { answerCount.Add(1) })
	}
	var longestDelay time.Duration
	for answerCount.Load() < backlogCount {
		start := time.Now()
		_, err = busy.Put(t.Context(), "quiet", nil)
		require.NoError(t, err)
		longestDelay = max(longestDelay, time.Since(start))
	}
	knownbugs.ExpectFailure(t, "LOAD-41", longestDelay > maxDelay, fmt.Sprintf("a put to the quiet shard took %v", longestDelay))
}

package server

import (
	"bytes"
	"context"
	"fmt"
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

const backloggedKey = "backlogged"

// backloggedNode leads every shard. Once hasBacklog is set, it holds the writes of backloggedKey, as if they awaited credit.
type backloggedNode struct {
	*fakeNode
	address    atomic.Value
	hasBacklog atomic.Bool
	heldBytes  atomic.Int64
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
		} else if n.hasBacklog.Load() && bytes.Equal(request.FirstKey(), []byte(backloggedKey)) {
			n.heldBytes.Add(int64(request.SizeVT()))
			continue
		}
		responder.Respond(response)
	}
}

// A Go client keeps a second's worth of answers in flight for each flow, which can exceed its connection's window.
func TestKnownBugBacklogDelaysSameClientsOtherRequests(t *testing.T) {
	for name, test := range map[string]struct {
		valueBytes int
		quietKey   string
	}{
		"another shard":     {12 << 10, "quiet"},
		"the smaller class": {24 << 10, "hold"},
	} {
		t.Run(name, func(t *testing.T) {
			const timeout = time.Second
			node := &backloggedNode{fakeNode: newFakeNode("q")}
			address := startServer(t, node, nil).address
			node.address.Store(address)
			busy, err := client.New(t.Context(), client.Config{Endpoints: []string{address}, Timeout: time.Minute})
			require.NoError(t, err)
			defer busy.Close()
			_, err = busy.Put(t.Context(), test.quietKey, nil)
			require.NoError(t, err)

			value, writeCount := make([]byte, test.valueBytes), 2*maxWindowBytes/test.valueBytes
			results := make(chan *pb.Response, writeCount)
			submitWrites := func() {
				for range writeCount {
					request := newPut(0, value)
					request.Txn.Mutations[0].Key = []byte(backloggedKey)
					busy.Submit(request, time.Minute, func(response *pb.Response) { results <- response })
				}
			}
			for range 2 {
				submitWrites()
				for range writeCount {
					<-results
				}
			}
			node.hasBacklog.Store(true)
			submitWrites()
			for deadline := time.Now().Add(timeout); node.heldBytes.Load() < maxWindowBytes && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond)
			}

			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err = busy.Put(ctx, test.quietKey, nil)
			knownbugs.ExpectFailure(t, "LOAD-41", err != nil, fmt.Sprintf("beside a backlog of %d MiB in the node, a small put's error after at most %v was: %v",
				node.heldBytes.Load()>>20, timeout, err))
		})
	}
}

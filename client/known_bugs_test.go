package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// The rest of an abandoned request takes the bandwidth that repeats and later calls need.
func TestKnownBugAbandonedRequestKeepsSlowLinkBusy(t *testing.T) {
	arrivals := make(chan struct{}, 1)
	cluster := startMock(t, func(e exchange) *pb.Response {
		if e.Txn != nil && len(arrivals) == 0 {
			arrivals <- struct{}{}
		}
		return newApplied()
	})
	address := startSlowLink(t, cluster.nodes[0].listener.Addr().String(), func() { time.Sleep(100 * time.Millisecond) })
	c, err := New(t.Context(), Config{Endpoints: []string{address}})
	require.NoError(t, err)
	defer c.Close()
	request, result := newPut("a"), make(chan *pb.Response, 1)
	request.Txn.Mutations[0].Value = make([]byte, 10*slowLinkChunkBytes)
	c.Submit(request, 200*time.Millisecond, func(response *pb.Response) { result <- response })
	waitForValue(t, result)
	hasArrived := false
	select {
	case <-arrivals:
		hasArrived = true
	case <-time.After(5 * time.Second):
	}
	knownbugs.ExpectFailure(t, "LOAD-7", hasArrived, "a request crossed the link after its call had ended")
}

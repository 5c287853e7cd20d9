package nodeselect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// runDirectLoad sends 1,000 requests a second to a shard that node 1 leads, and returns how many took an extra hop.
// That node holds each request and ping for getDelay(elapsed), and the others answer at once.
func runDirectLoad(duration time.Duration, getDelay func(elapsed time.Duration) time.Duration) (detouredCount int) {
	type attempt struct {
		call    *Call // nil for a ping
		dueTime time.Duration
	}
	f := newFixture(1, 1, 2, 3)
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	start, leader, queues := f.now, f.getNode(1), map[*Node][]attempt{}
	transmit := func(node *Node, call *Call) {
		dueTime := f.now
		if node == leader {
			dueTime += getDelay(f.now - start)
		}
		queues[node] = append(queues[node], attempt{call, dueTime})
	}
	for ; f.now < start+duration; f.now += time.Millisecond {
		call := f.send("a")
		if transmit(call.Node, call); call.Node != leader {
			detouredCount++
		}
		for _, node := range f.TakeDueChecks(f.now) {
			action := f.CheckPath(node, PathSample{}, f.now)
			if action.PingTarget != nil {
				transmit(action.PingTarget, nil)
			}
			if action.MayRepeat && queues[node][0].call != nil {
				f.RecordUnavailable(queues[node][0].call, f.now)
			}
		}
		for _, node := range f.nodes {
			for ; len(queues[node]) > 0 && queues[node][0].dueTime <= f.now; queues[node] = queues[node][1:] {
				if next := queues[node][0]; next.call == nil {
					f.RecordResponse(node, nil, &pb.Response{Id: PingID}, f.now)
				} else {
					f.RecordResponse(node, nil, &pb.Response{Id: 1, Outcome: pb.Outcome_OUTCOME_APPLIED}, f.now)
				}
			}
		}
	}
	return detouredCount
}

func TestBusyClientReturnsToLeaderAfterEachStall(t *testing.T) {
	const stallCount, period, stall = 10, 5 * time.Second, 500 * time.Millisecond
	detouredCount := runDirectLoad(stallCount*period, func(elapsed time.Duration) time.Duration { return max(0, stall-elapsed%period) })
	require.InDelta(t, stallCount*250, detouredCount, stallCount*10)
}

func TestBusyClientSeldomReturnsToSlowLink(t *testing.T) {
	const requestCount = 60_000
	detouredCount := runDirectLoad(requestCount*time.Millisecond, func(time.Duration) time.Duration { return time.Second })
	require.Greater(t, detouredCount, requestCount*95/100)
}

package monitoring

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/frontend/dashboard"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// historySource replaces the history, the events and the splits of a fakeSource.
type historySource struct {
	*fakeSource
	history *pb.GetLatencyHistoryResponse
	events  []*pb.Event
	splits  []*pb.Split
}

func (s historySource) GetLatencyHistory(context.Context, *pb.GetLatencyHistoryRequest) (*pb.GetLatencyHistoryResponse, error) {
	return s.history, nil
}

func (s historySource) ListEvents(context.Context, *pb.ListEventsRequest) (*pb.ListEventsResponse, error) {
	return &pb.ListEventsResponse{Events: s.events}, nil
}

func (s historySource) ListSplits(context.Context, *pb.ListSplitsRequest) (*pb.ListSplitsResponse, error) {
	return &pb.ListSplitsResponse{Splits: s.splits}, nil
}

func (s historySource) decodeHistory(t *testing.T, query string, document any) {
	recorder := httptest.NewRecorder()
	dashboard.NewHandler(s).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/history.json?"+query, nil))
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), document))
}

func TestHistoryOfMissingOrRestartedNodeIsNotZero(t *testing.T) {
	for name, test := range map[string]struct {
		missingNodeIDs []uint64
		completeSince  time.Duration
		expected       []string
	}{
		"complete":  {nil, 0, []string{"2 false", "0 false", "0 false"}},
		"missing":   {[]uint64{8}, 0, []string{"2 true", "<nil> true", "<nil> true"}},
		"restarted": {nil, 7 * time.Second, []string{"2 true", "<nil> true", "0 false"}},
	} {
		var history struct {
			Points []struct {
				WriteRate any
				IsPartial bool
			}
		}
		historySource{history: &pb.GetLatencyHistoryResponse{
			TimeMicros: (15 * time.Second).Microseconds(), MissingNodeIds: test.missingNodeIDs, CompleteSinceMicros: test.completeSince.Microseconds(),
			Intervals: []*pb.LatencyInterval{{WriteCounts: []uint64{10}}},
		}}.decodeHistory(t, "", &history)
		var actual []string
		for _, point := range history.Points {
			actual = append(actual, fmt.Sprint(point.WriteRate, point.IsPartial))
		}
		require.Equal(t, test.expected, actual, name)
	}
}

// No node has the history of shards 2, 4 and 9 any longer.
func TestCutoverMarksOutlastEventsAndRestarts(t *testing.T) {
	newSplit := func(id, parentID, leftID uint64, key string) *pb.Split {
		return &pb.Split{
			Id: id, ParentId: parentID, LeftId: leftID, RightId: leftID + 1, Key: []byte(key), State: pb.Split_STATE_COMPLETED,
			EndTimeMicros: (time.Duration(id) * time.Second).Microseconds(),
		}
	}
	source := historySource{
		history: &pb.GetLatencyHistoryResponse{TimeMicros: time.Minute.Microseconds(), ShardIds: []uint64{5}},
		events:  slices.Repeat([]*pb.Event{{BeginTimeMicros: time.Minute.Microseconds(), ShardId: 5}}, 300),
		splits:  []*pb.Split{newSplit(4, 9, 10, "seat/5"), newSplit(3, 3, 7, "a"), newSplit(2, 4, 5, "z"), newSplit(1, 2, 3, "m")},
	}
	var history struct {
		Events []struct {
			Text      string
			IsCutover bool
		}
		EventsOmitted bool
	}
	source.decodeHistory(t, "prefix=seat/", &history)
	var cutovers []string
	for _, event := range history.Events {
		if event.IsCutover {
			cutovers = append(cutovers, event.Text)
		}
	}
	require.Equal(t, []string{"shard 9: split 4 completed", "shard 4: split 2 completed", "shard 2: split 1 completed"}, cutovers)
	require.True(t, history.EventsOmitted)
}

func TestDashboardMarksUnknownValues(t *testing.T) {
	source, address := startFakeDashboard(t)
	page := openPage(t, address, desktopWidth)
	page.waitForText("#busiest-shards", "The load of 10 of 11 shards is unknown", "serving; degraded")
	page.waitForText("#hot-partitions", "The load of 10 of 11 shards is unknown", "No partition of the other shards stands out.")
	page.waitForText("#history-failures", "The p99 omits the requests that they fail.")
	page.waitForText("#ended-splits tbody tr", "\tunknown")
	page.waitForText("#heat-map .unmeasured", "3")
	page.waitForText("#plots", "writes at least 60,000", "reads unknown")
	require.Equal(t, []any{"write partial", "write partial", "write partial"},
		page.evaluateScript(`[...document.querySelectorAll("path.write, path.read")].filter(e => e.getAttribute("d")).map(e => e.getAttribute("class"))`))
	require.Equal(t, "solid dashed", page.evaluateScript(`(cell => {
		cell.classList.add("splitting");
		return getComputedStyle(cell).outlineStyle + " " + getComputedStyle(cell, "::after").borderStyle;
	})(document.querySelector("#heat-map .degraded"))`), "a degraded shard shows its split too")

	page.evaluateScript(`document.querySelector("#plots").focus()`)
	page.pressKey("ArrowLeft", 37, "")
	page.waitForText("#plots", "at 00:59:55 UTC")

	source.isPaused.Store(true)
	page.evaluateScript(`document.querySelector("#heat-map :first-child").click()`)
	require.Empty(t, page.evaluateScript(`document.querySelector("#plots").innerText`), "the plots of the earlier selection")
	source.isPaused.Store(false)
	page.waitForText("#plots", "writes at least 6,000")

	page.evaluateScript(`document.querySelector("#history-scope").innerText = "before the reload"`)
	page.sendCommand("Page.reload", object{})
	page.waitForText("#history-scope", "the shards of [")

	page.waitForText("#heat-map :nth-child(2)", "3")
	page.evaluateScript(`document.querySelector("#heat-map :nth-child(2)").focus()`)
	source.hasEarlierShard.Store(true)
	page.waitForText("#heat-map :nth-child(2)", "2")
	require.Equal(t, "3", page.evaluateScript("document.activeElement.innerText"))

	require.NotContains(t, page.waitForText("#ended-splits", "64 shards"), "system shard")
	source.isSystemShardDown.Store(true)
	page.waitForText("#ended-splits", "The system shard does not answer", "64 shards")
}

func TestListingsOfUnavailableShardsSayUnknown(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{})
	harness.RunOn(t, cluster, "shard", "split", "2", "--at", "m").RequireSuccess(t)
	listShards := func() string {
		return strings.Join(strings.Fields(harness.Run(t, "--endpoints", cluster.Endpoints()[0], "shard", "list").Stdout), " ")
	}
	require.NoError(t, cluster.Kill(2))
	waitForText(t, listShards, "serving; degraded")
	require.NoError(t, cluster.Kill(1))
	waitForText(t, listShards, "unknown 1,2,3 unknown unknown unknown unknown unavailable")
}

func TestHistoryIsPartialBeforeRemovalOfNode(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{})
	index, err := cluster.AddNode(harness.NewContext(t))
	require.NoError(t, err)
	getHistory := func() *pb.GetLatencyHistoryResponse {
		history, err := cluster.Admin().GetLatencyHistory(harness.NewContext(t), &pb.GetLatencyHistoryRequest{})
		require.NoError(t, err)
		return history
	}
	before := getHistory()
	harness.RunOn(t, cluster, "node", "remove", fmt.Sprint(uint64(cluster.NodeID(index)))).RequireSuccess(t)
	waitForText(t, func() string { return fmt.Sprint(getHistory().CompleteSinceMicros > before.TimeMicros) }, "true")
}

package monitoring

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestDashboardShowsKeysAsText(t *testing.T) {
	cluster, splitID := startBusyCluster(t)
	page := openPage(t, "http://"+cluster.HTTPAddress(0)+"/", desktopWidth)
	requireNoInjection := func() {
		require.Equal(t, "splitkv", page.evaluateScript("document.title"))
		require.EqualValues(t, 1, page.evaluateScript("document.querySelectorAll('script, img, svg:not(figure > svg)').length"))
	}
	page.waitForText("body", strconv.Quote(boundaryKey), strconv.Quote(splitKey), strconv.Quote(hotPartition),
		fmt.Sprintf("Split %d: shard 2 into", splitID), "\tcut\t", "Backlog", cluster.Endpoints()[2], "Nodes live\n3 of 3")
	page.waitForText(".cell.splitting", "2")
	requireNoInjection()

	_, err := cluster.Admin().AbortSplit(harness.NewContext(t), &pb.AbortSplitRequest{SplitId: splitID})
	require.NoError(t, err)
	require.NoError(t, cluster.Kill(2))
	page.waitForText("body", "No split is running.", "aborted: ", "\tdown\tunknown\tunknown", "Nodes live\n2 of 3", "which did not answer: 3.")
	requireNoInjection()
}

func TestHistoryFollowsPrefixThroughSplit(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{SplitKeys: [][]byte{[]byte("seat/")}})
	run := func(arguments ...string) { harness.RunOn(t, cluster, arguments...).RequireSuccess(t) }
	run("put", "account/1", "v")
	run("put", "seat/1", "v")
	run("shard", "split", "3", "--at", "seat/5")
	run("put", "seat/2", "v")
	run("put", "seat/7", "v")
	run("get", "seat/7")
	summarizeHistory := func(prefix string) func() string {
		return func() string {
			_, body := fetchPath(t, cluster, 1, "/history.json?prefix="+url.QueryEscape(prefix))
			var history struct {
				Points []struct{ WriteRate, ReadRate, WriteP99 float64 }
				Events []struct{ Text string }
			}
			require.NoError(t, json.Unmarshal([]byte(body), &history), body)
			var writeCount, readCount float64
			for _, point := range history.Points {
				require.Equal(t, point.WriteRate > 0, point.WriteP99 > 0)
				writeCount += point.WriteRate * latency.IntervalDuration.Seconds()
				readCount += point.ReadRate * latency.IntervalDuration.Seconds()
			}
			// A slow node can make a client repeat a request, so the counts are lower bounds.
			return fmt.Sprintf("three writes: %t, a read: %t, events: %v", writeCount > 2.5, readCount > 0, history.Events)
		}
	}
	waitForText(t, summarizeHistory("seat/"), "three writes: true, a read: true", "shard 3: split 1 completed")
	require.NotContains(t, waitForText(t, summarizeHistory("account/"), "a read: false"), "shard 3")
}

func TestDashboardDuringOutage(t *testing.T) {
	source, address := startFakeDashboard(t)
	page := openPage(t, address, desktopWidth)
	page.waitForText("#totals", "Data, one replica\nat least 104.0 KiB", "Of those, degraded\n1")
	page.waitForText("#nodes", "1.0 GiB", "takes no leadership: its disk is slow", "down\tunknown\tunknown")
	page.waitForText("#running-splits", "Split 500: shard 10 into shards 30 and 31", "Its progress is unknown: no leader")
	page.waitForText("#ended-splits tbody tr", "64 shards, 100 to 163")
	// The unavailable shards do not hide the busiest.
	page.waitForText("#busiest-shards", "unknown\tunknown\tunknown\tunavailable: no leader", strconv.Quote(spacedKey), "not split: one partition has all the load")
	require.Equal(t, true, page.evaluateScript(`[...document.querySelectorAll("section, .scrolling")].every(e => e.scrollWidth <= e.clientWidth)`))
	require.Equal(t, true, page.evaluateScript(`(([start, end]) => start.getBoundingClientRect().right <= end.getBoundingClientRect().left)(
		document.querySelectorAll("#busiest-shards tbody tr:last-child code"))`), "the range of right-to-left keys starts on the left")

	page.waitForText("#plots", "Served requests/s at 01:00:00 UTC: writes at least 60,000", "p99 of served requests at 01:00:00 UTC: writes 32 ms (partial)")
	page.waitForText("#plots", "Failed attempts/s at 01:00:00 UTC: writes at least 7")
	page.waitForText("#history-notes", "did not answer: 8")
	require.Equal(t, []any{"M600.0 0V100", "M300.0 0V100"},
		page.evaluateScript(`["cutover", "event"].flatMap(name => [...document.querySelectorAll("figure:first-child ." + name)].map(e => e.getAttribute("d")))`))

	page.evaluateScript(`getSelection().selectAllChildren(document.querySelector("#busiest-shards tr:nth-last-child(2) code"))`)
	shownTotals := page.waitForText("#totals")
	waitForText(t, func() string { return fmt.Sprint(page.waitForText("#totals") != shownTotals) }, "true")
	require.Equal(t, strconv.Quote(spacedKey), page.evaluateScript("getSelection().toString()"), "a refresh keeps the selection")

	page.evaluateScript(`document.querySelector("#heat-map [tabindex='0']").focus()`)
	page.pressKey("ArrowRight", 39, "")
	page.pressKey("Enter", 13, "\r")
	page.waitForText("#selected-shard", "Shard 3 [", "unknown writes/s")
	page.waitForText("#plots", "writes at least 6,000")
	require.EqualValues(t, 0, page.evaluateScript(`document.querySelectorAll("path.event").length`), "the move is that of another shard")

	source.isPaused.Store(true)
	require.Regexp(t, `This data is \d+ s old`, page.waitForText("#alert", "Node 7 at 127.0.0.1:", "does not answer."))
	source.isPaused.Store(false)
	waitForText(t, func() string { return fmt.Sprintf("%q", page.waitForText("#alert")) }, `""`)
}

func TestDashboardOnPhone(t *testing.T) {
	_, address := startFakeDashboard(t)
	page := openPage(t, address, phoneWidth)
	page.waitForText("body", "64 shards", "writes at least 60,000")
	require.EqualValues(t, phoneWidth, page.evaluateScript("document.documentElement.scrollWidth"))
	require.EqualValues(t, 1, page.evaluateScript(`document.querySelector("#ended-splits code").getClientRects().length`), "a key of 22 characters takes one line")

	page.tapElement("#heat-map :first-child")
	page.waitForText("#selected-shard", "Shard 2 [", strconv.Quote(spacedKey))
	page.waitForText("#plots", "writes at least 6,000")
	page.tapElement("figure svg")
	page.waitForText("#plots", "Served requests/s at 00:52:")
	page.tapElement("button[type=reset]")
	page.waitForText("#plots", "writes at least 60,000")
}

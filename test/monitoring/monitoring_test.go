// Package monitoring tests the HTTP endpoints of real node processes.
package monitoring

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	boundaryKey  = `m</code><script>document.title="injected"</script>`
	splitKey     = `c<svg onload="document.title='injected'">`
	hotPartition = "x<img src=x onerror=alert(1)>\xff\n#"
)

// startBusyCluster returns a cluster with a hot partition and a slow split, whose ID it also returns.
func startBusyCluster(t *testing.T) (*localcluster.Cluster, uint64) {
	cluster := harness.StartCluster(t, localcluster.Options{SplitKeys: [][]byte{[]byte(boundaryKey)}})
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	kv, err := client.New(ctx, client.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	var writer sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		writer.Wait()
		kv.Close()
	})
	for index := range 8 {
		_, err := kv.Put(ctx, fmt.Sprint("a", index), bytes.Repeat([]byte{'v'}, 1<<20))
		require.NoError(t, err)
	}
	writer.Go(func() {
		for ctx.Err() == nil {
			_, _ = kv.Increment(ctx, hotPartition+"count", 1)
			time.Sleep(time.Millisecond)
		}
	})
	shards, err := cluster.Admin().ListShards(ctx, &pb.ListShardsRequest{})
	require.NoError(t, err)
	response, err := cluster.Admin().SplitShard(ctx, &pb.SplitShardRequest{
		ShardId: shards.Shards[0].Route.Shard.Id, Key: []byte(splitKey), Cut: pb.Cut_CUT_COPY, CopyBytesPerSecond: 1,
	})
	require.NoError(t, err)
	return cluster, response.Split.Id
}

func fetchPath(t *testing.T, cluster *localcluster.Cluster, index int, path string) (int, string) {
	return harness.FetchURL(t, "http://"+cluster.HTTPAddress(index)+path, nil)
}

// waitForText polls getText until its result holds every expected string.
func waitForText(t *testing.T, getText func() string, expected ...string) string {
	t.Helper()
	for deadline := time.Now().Add(harness.Timeout / 2); ; time.Sleep(100 * time.Millisecond) {
		text := getText()
		index := slices.IndexFunc(expected, func(part string) bool { return !strings.Contains(text, part) })
		if index < 0 {
			return text
		}
		require.True(t, time.Now().Before(deadline), "%q is missing from:\n%s", expected[index], text)
	}
}

func TestMetricsMatchAlertsAndManual(t *testing.T) {
	cluster, _ := startBusyCluster(t)
	scrapeAll := func() (all string) {
		for index := range cluster.Endpoints() {
			code, metrics := fetchPath(t, cluster, index, "/metrics")
			require.Equal(t, http.StatusOK, code, metrics)
			problems, err := promlint.New(strings.NewReader(metrics)).Lint()
			require.NoError(t, err)
			require.Empty(t, problems)
			all += metrics
		}
		return all
	}
	metrics := waitForText(t, scrapeAll, `splitkv_split_phase{node="3",shard="2"} 1`,
		`splitkv_shard_hottest_partition_ratio{shard="3"} 1`, `splitkv_operation_stage_duration_seconds_count{operation="txn",stage="replication"}`)
	require.Regexp(t, `\nsplitkv_applied_writes_total [1-9]`, metrics)
	require.Regexp(t, `\nsplitkv_request_transit_seconds_count [1-9]`, metrics)
	require.NotContains(t, metrics, "onerror", "metrics are public, so they hold no key")

	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`splitkv_\w+`).FindAllString(string(alerts), -1) {
		if name != "splitkv_certificate_expiry_timestamp_seconds" { // Needs TLS; see test/security.
			require.Regexp(t, `\n`+name+`[ {]`, metrics)
		}
	}
	manual, err := os.ReadFile("../../docs/monitoring.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`# TYPE splitkv_(\w+)`).FindAllStringSubmatch(metrics, -1) {
		require.Contains(t, string(manual), "`"+match[1]+"`")
	}

	require.NotContains(t, metrics, "splitkv_cutover_pause_seconds_count 1")
	harness.RunOn(t, cluster, "shard", "split", "3", "--at", "t").RequireSuccess(t)
	pauseCount := 0
	for _, match := range regexp.MustCompile(`splitkv_cutover_pause_seconds_count (\d)`).FindAllStringSubmatch(scrapeAll(), -1) {
		pauseCount += int(match[1][0] - '0')
	}
	require.Positive(t, pauseCount)
}

func TestLostQuorumFailsReadinessButNotLiveness(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{})
	getReadiness := func() string {
		code, body := fetchPath(t, cluster, 0, "/readyz?verbose")
		return fmt.Sprint(code, " ", body)
	}
	waitForText(t, getReadiness, "200 [+]serving ok\n[+]leaders ok\n[+]address ok\n[+]caught_up ok\nok\n")

	require.NoError(t, cluster.Kill(1))
	require.NoError(t, cluster.Kill(2))
	waitForText(t, getReadiness, "503", "[-]leaders failed")
	for _, path := range []string{"/livez", "/readyz?exclude=leaders", "/debug/pprof/heap"} {
		code, _ := fetchPath(t, cluster, 0, path)
		require.Equal(t, http.StatusOK, code, path)
	}
	require.NoError(t, cluster.Restart(harness.NewContext(t), 1))
	waitForText(t, getReadiness, "200")
}

func TestLoopbackDashboardRefusesOtherHostNames(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1})
	for host, expected := range map[string]int{"localhost:80": http.StatusOK, "[::1]:80": http.StatusOK,
		"example.com": http.StatusForbidden} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
			"http://"+cluster.HTTPAddress(0)+"/state.json", nil)
		require.NoError(t, err)
		request.Host = host
		response, err := new(http.Transport).RoundTrip(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, expected, response.StatusCode, host)
	}
}

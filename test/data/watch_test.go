package data_test

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/harness"
)

// startProgram returns the running program, and a function that reads the next line of its output.
func startProgram(t *testing.T, stderr io.Writer, path string, arguments ...string) (_ *exec.Cmd, readLine func() string) {
	command := exec.CommandContext(harness.NewContext(t), path, arguments...)
	command.Stderr = stderr
	stdout, err := command.StdoutPipe()
	require.NoError(t, cmp.Or(err, command.Start()))
	t.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewScanner(stdout)
	return command, func() string {
		require.True(t, lines.Scan(), "the output of %s has ended", path)
		return lines.Text()
	}
}

func TestWatchSeesEachIncrementOnceThroughSplitsAndFailures(t *testing.T) {
	cluster := startCluster(t, 3)
	store := connect(t, cluster.Endpoints()...)
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	next, stop := iter.Pull2(store.Watch(ctx, "counter/", client.PrefixEnd("counter/"), client.WatchOptions{IncludeExisting: true}))
	defer stop()
	counters := map[string]int{}
	watchUntil := func(deadline time.Time) {
		for changes := (client.Changes{}); !changes.CompleteBefore.After(deadline); {
			var err error
			changes, err, _ = next()
			require.NoError(t, err)
			for _, event := range changes.Events {
				counters[event.Key]++
				require.Equal(t, strconv.Itoa(counters[event.Key]), string(event.Value), event.Key)
			}
		}
	}
	watchUntil(time.Now())

	var writers sync.WaitGroup
	var isStopped atomic.Bool
	defer writers.Wait()
	defer isStopped.Store(true)
	for index := range 8 {
		writers.Go(func() {
			for ; !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
				_, _ = store.Increment(t.Context(), fmt.Sprintf("counter/%d#", index), 1) // The final scan shows what applied.
			}
		})
	}
	for index := range 3 {
		splitAt(t, cluster, fmt.Sprint("counter/", 2*index+2))
		require.NoError(t, cluster.Kill(index))
		watchUntil(time.Now())
		require.NoError(t, cluster.Restart(ctx, index))
		harness.RunOn(t, cluster, "cluster", "status", "--wait").RequireSuccess(t)
	}
	isStopped.Store(true)
	writers.Wait()
	watchUntil(time.Now())
	records := scanAll(t, store)
	require.Len(t, records, 8)
	for _, record := range records {
		require.Equal(t, string(record.Value), strconv.Itoa(counters[record.Key]), record.Key)
	}

	store.Close()
	for _, err, _ := next(); err == nil || !strings.Contains(err.Error(), "the client is closed"); _, err, _ = next() {
		require.NoError(t, err)
	}
}

func TestStalledWatchDelaysNoOtherOfItsClient(t *testing.T) {
	// The writes exceed both limits of unacknowledged responses.
	const smallCount, writeCount = 550, 600
	store, ctx := connect(t, startCluster(t, 3).Endpoints()...), harness.NewContext(t)
	startWatch := func() (requireNextVersion func(uint64)) {
		next, stop := iter.Pull2(store.Watch(ctx, "seat", "seau", client.WatchOptions{}))
		t.Cleanup(stop)
		changes, err, _ := next()
		require.True(t, changes.Established, err)
		return func(expected uint64) {
			for len(changes.Events) == 0 {
				changes, err, _ = next()
				require.NoError(t, err)
			}
			require.Equal(t, expected, changes.Events[0].Version)
			changes.Events = changes.Events[1:]
		}
	}
	var stalled []func(uint64)
	for range 8 {
		stalled = append(stalled, startWatch())
	}
	prompt, versions := startWatch(), make([]uint64, writeCount)
	for index := range versions {
		version, err := store.Put(ctx, "seat", make([]byte, index/smallCount*(128<<10)))
		require.NoError(t, err)
		versions[index] = version
		prompt(version)
	}
	for _, requireNextVersion := range stalled {
		for _, version := range versions {
			requireNextVersion(version)
		}
	}
}

func TestWatchCommandResumesFromItsCursor(t *testing.T) {
	cluster := startCluster(t, 1)
	run := func(arguments ...string) harness.Result { return harness.RunOn(t, cluster, arguments...) }
	watch := []string{"watch", "seat/", "--include-existing", "--endpoints", cluster.Endpoints()[0]}
	run("put", "seat/1", "sold").RequireSuccess(t)
	var stderr strings.Builder
	command, readLine := startProgram(t, &stderr, harness.GetBinary(t), watch...)
	require.Equal(t, "existing\t\"seat/1\"\t\"sold\"", readLine())
	run("put", "other", "").RequireSuccess(t)
	run("delete", "seat/1").RequireSuccess(t)
	require.Equal(t, "delete\t\"seat/1\"", readLine())
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.ErrorContains(t, command.Wait(), "exit status 130")
	require.Regexp(t, `^Resume with --cursor \S+\n$`, stderr.String())
	cursor := strings.Fields(strings.TrimPrefix(stderr.String(), "Resume with --cursor "))[0]

	run("put", "seat/2", "held", "--ttl", "1ms").RequireSuccess(t)
	_, readLine = startProgram(t, nil, harness.GetBinary(t), append(watch, "--cursor", cursor, "-o", "json")...)
	for _, kind := range []string{"put", "expire"} {
		event := decodeObject(t, readLine())
		for ; event["event"] == "cursor"; event = decodeObject(t, readLine()) {
			require.Equal(t, true, event["established"])
		}
		require.Equal(t, []any{kind, "seat/2", "held"}, []any{event["event"], event["key"], event["value"]})
	}

	run("watch", "other/", "--cursor", cursor).RequireFailure(t, exitUsage, "another cluster, range or include_existing")
	run("watch", "--cursor", "?").RequireFailure(t, exitUsage, "the cursor is damaged")
	run("watch", "--cursor", "").RequireFailure(t, exitUsage, "--cursor")
}

func TestSeatMapExample(t *testing.T) {
	cluster, example := startCluster(t, 1), filepath.Join(t.TempDir(), "seatmap")
	output, err := runProgram(t, "go", "build", "-buildvcs=false", "-o", example, "./examples/seatmap")
	require.NoError(t, err, output)
	var url string
	for range 2 { // The copies compete for each expiry.
		_, readLine := startProgram(t, nil, example, "-endpoints", cluster.Endpoints()[0], "-listen", "127.0.0.1:0")
		url = readLine()
	}
	store, ctx := connect(t, cluster.Endpoints()...), harness.NewContext(t)
	waitForCounter := func(minimum int) (available int) {
		require.Eventually(t, func() bool {
			record, err := store.Get(ctx, "floor#available")
			available, _ = strconv.Atoi(string(record.Value))
			return err == nil && available >= minimum
		}, harness.Timeout, 10*time.Millisecond)
		return available
	}
	waitForCounter(0)
	harness.RunOn(t, cluster, "put", "floor#hold/1", "4", "--ttl", "1ms").RequireSuccess(t)
	harness.RunOn(t, cluster, "put", "floor#hold/2", "100", "--ttl", "1500ms").RequireSuccess(t)
	require.Equal(t, 104, waitForCounter(100))

	harness.RunOn(t, cluster, "put", "seat/sec101#r7s12", "held by cart-1").RequireSuccess(t)
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/seats/sec101", nil)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	require.True(t, lines.Scan() && strings.HasPrefix(lines.Text(), "id: ") && lines.Scan())
	require.Equal(t, `data: {"r7s12":"held"}`, lines.Text())
}

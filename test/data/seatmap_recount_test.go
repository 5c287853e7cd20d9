package data_test

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/harness"
)

func TestSeatMapCountsNoHoldTwiceAfterRecountOrRestore(t *testing.T) {
	cluster, example := startCluster(t, 1), filepath.Join(t.TempDir(), "seatmap")
	output, err := runProgram(t, "go", "build", "-buildvcs=false", "-o", example, "./examples/seatmap")
	require.NoError(t, err, output)
	store, ctx := connect(t, cluster.Endpoints()...), harness.NewContext(t)
	arguments := []string{"-endpoints", cluster.Endpoints()[0], "-listen", "127.0.0.1:0"}
	holdTickets := func(cart string, count int64, options ...client.Option) {
		_, err := store.Txn(ctx, []client.Op{client.OpIncrement("floor#available", -count), client.OpPut("floor#hold/"+cart, []byte(strconv.FormatInt(count, 10)), options...)})
		require.NoError(t, err)
	}
	waitForExpiry := func(cart string) {
		require.Eventually(t, func() bool { _, err := store.Get(ctx, "floor#hold/"+cart); return err != nil }, harness.Timeout, 10*time.Millisecond)
	}
	getAvailable := func() string {
		record, err := store.Get(ctx, "floor#available")
		require.NoError(t, err)
		return string(record.Value)
	}

	// No watch has logged this expiry, so the example's first one does.
	holdTickets("before", 20, client.WithTTL(time.Millisecond))
	holdTickets("lasting", 1, client.WithTTL(time.Hour))
	waitForExpiry("before")
	program, readLine := startProgram(t, nil, example, append(arguments, "-recount", "100")...)
	readLine()
	holdTickets("saved", 2, client.WithTTL(2*time.Second))
	directory := createBackup(t, cluster)
	_, err = store.Get(ctx, "floor#hold/saved")
	isSaved := err == nil
	holdTickets("undone", 4, client.WithTTL(time.Millisecond))
	waitForExpiry("saved")
	require.Eventually(t, func() bool { return getAvailable() == "99" }, harness.Timeout, 10*time.Millisecond)
	require.NoError(t, program.Process.Kill())

	restored := harness.RunOn(t, cluster, "restore", directory, "--replace", "--prefix", "floor#")
	if restored.RequireSuccess(t); isSaved {
		require.Contains(t, restored.Stderr, "1 records of the state of")
	}
	expected := getAvailable()
	output, err = runProgram(t, example, arguments...)
	require.Error(t, err)
	require.Contains(t, output, "start again with -recount")
	require.Equal(t, expected, getAvailable())
	_, readLine = startProgram(t, nil, example, append(arguments, "-recount", "100")...)
	readLine()
	require.Equal(t, "99", getAvailable())
}

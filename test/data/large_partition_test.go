package data_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

// startWithLargePartition returns a cluster whose partition p# fills a response after p#b.
func startWithLargePartition(t *testing.T, nodeCount int) (*localcluster.Cluster, *client.Client) {
	cluster := startCluster(t, nodeCount)
	store := connect(t, cluster.Endpoints()...)
	for _, key := range []string{"o#a", "p#a", "p#b", "p#c"} {
		_, err := store.Put(t.Context(), key, bytes.Repeat([]byte("v"), pb.MaxValueBytes))
		require.NoError(t, err)
	}
	return cluster, store
}

func TestScanOfLargePartitionSeesWholeTransaction(t *testing.T) {
	t.Parallel()
	_, store := startWithLargePartition(t, 1)
	first, err := store.ScanSnapshotPage(t.Context(), "p#", "", "", 0)
	require.NoError(t, err)
	require.Len(t, first.Records, 2)
	_, err = store.Txn(t.Context(), []client.Op{client.OpDelete("p#a"), client.OpDelete("p#c")})
	require.NoError(t, err)
	second, err := store.ScanSnapshotPage(t.Context(), first.NextStart, "", first.Cursor, 0)
	require.NoError(t, err)
	require.Len(t, second.Records, 1, "one transaction deleted p#a and p#c, and the first page has p#a")
	require.Equal(t, "p#c", second.Records[0].Key)
}

func TestLaterResponsesOmitRecordThatExpiredBeforeRead(t *testing.T) {
	t.Parallel()
	_, store := startWithLargePartition(t, 1)
	// No write follows the expiry, so log time stays behind it.
	putExpiredRecord := func() {
		const ttl = 100 * time.Millisecond
		_, err := store.Put(t.Context(), "p#z", nil, client.WithTTL(ttl))
		require.NoError(t, err)
		time.Sleep(ttl + time.Second)
	}
	putExpiredRecord()
	require.Len(t, listVersions(scanAll(t, store)), 4)
	putExpiredRecord()
	records, err := store.BatchGet(t.Context(), "p#a", "p#b", "p#z")
	require.NoError(t, err)
	require.Zero(t, records[2].Version)
}

func TestPageFromNextStartIsCurrent(t *testing.T) {
	t.Parallel()
	cluster, store := startWithLargePartition(t, 1)
	for _, limit := range []int{2, pb.DefaultScanLimit, pb.MaxScanLimit} {
		first, err := store.ScanPage(t.Context(), "p#", "", limit)
		require.NoError(t, err)
		unary, err := pb.NewKVClient(cluster.Admin()).Scan(t.Context(), &pb.ScanRequest{Start: []byte("p#"), Limit: uint32(limit)})
		require.NoError(t, err)
		pinned, err := store.ScanSnapshotPage(t.Context(), "p#", "", "", limit)
		require.NoError(t, err)
		version, err := store.Put(t.Context(), "p#c", nil)
		require.NoError(t, err)
		for _, start := range []string{first.NextStart, string(unary.NextStart), pinned.NextStart} {
			second, err := store.ScanPage(t.Context(), start, "", limit)
			require.NoError(t, err)
			require.Equal(t, version, second.Records[0].Version)
		}
		require.True(t, first.DividesPartition && first.Records[1].DividesPartition && unary.DividesPartition)
		require.False(t, pinned.DividesPartition)
	}
}

func TestScanWithDefaultFieldsDividesNoPartition(t *testing.T) {
	t.Parallel()
	cluster, store := startWithLargePartition(t, 1)
	unary := pb.NewKVClient(cluster.Admin())
	first, err := unary.Scan(t.Context(), &pb.ScanRequest{})
	require.NoError(t, err)
	require.Len(t, first.Records, 1)
	_, err = unary.Scan(t.Context(), &pb.ScanRequest{Start: first.NextStart})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "pin_snapshot")
	_, err = store.ScanPage(t.Context(), "p#", "", 0)
	require.ErrorContains(t, err, "ScanSnapshotPage")
}

func TestKnownBugPagesWithLimitAndNoCursorTearTransaction(t *testing.T) {
	t.Parallel()
	_, store := startWithLargePartition(t, 1)
	first, err := store.ScanPage(t.Context(), "p#", "", 2)
	require.NoError(t, err)
	require.True(t, first.DividesPartition)
	_, err = store.Txn(t.Context(), []client.Op{client.OpDelete("p#a"), client.OpDelete("p#c")})
	require.NoError(t, err)
	second, err := store.ScanPage(t.Context(), first.NextStart, "", 2)
	require.NoError(t, err)
	knownbugs.ExpectFailure(t, "LOSS-82", len(second.Records) == 0, "the pages have p#a and lack p#c, which one transaction deleted")
}

func TestStreamedGetContinuesSnapshotAndNewGetIsCurrent(t *testing.T) {
	t.Parallel()
	cluster, store := startWithLargePartition(t, 1)
	stream, err := pb.NewKVClient(cluster.Admin()).Stream(harness.NewContext(t))
	require.NoError(t, err)
	sendGet := func(keys [][]byte, snapshotID uint64) *pb.Response {
		request := &pb.Request{Get: &pb.BatchGetRequest{Keys: keys, SnapshotId: snapshotID}}
		require.NoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{request}}))
		for {
			batch, err := stream.Recv()
			require.NoError(t, err)
			if len(batch.Responses) > 0 {
				require.Equal(t, pb.Outcome_OUTCOME_APPLIED, batch.Responses[0].Outcome, batch.Responses[0].Failure)
				return batch.Responses[0]
			}
		}
	}
	keys := [][]byte{[]byte("p#a"), []byte("p#b"), []byte("p#c")}
	first := sendGet(keys, 0)
	require.Len(t, first.Records, 2)
	require.NotZero(t, first.Records[0].Version)
	_, err = store.Txn(t.Context(), []client.Op{client.OpDelete("p#a"), client.OpDelete("p#c")})
	require.NoError(t, err)
	require.Zero(t, sendGet(keys[2:], 0).Records[0].Version, "a new read follows the deletion")
	require.NotZero(t, sendGet(keys[2:], first.SnapshotId).Records[0].Version, "the first response has p#a")
}

func TestScanAfterElectionContinuesOrReportsLostSnapshot(t *testing.T) {
	t.Parallel()
	cluster, store := startWithLargePartition(t, 3)
	ctx := harness.NewContext(t)
	first, err := store.ScanSnapshotPage(ctx, "p#", "", "", 0)
	require.NoError(t, err)
	for index := range 3 {
		require.NoError(t, cluster.Kill(index))
		require.NoError(t, cluster.Restart(ctx, index))
	}
	second, err := store.ScanSnapshotPage(ctx, first.NextStart, "", first.Cursor, 0)
	require.NoError(t, err)
	require.Equal(t, "p#c", second.Records[0].Key)

	_, err = store.Txn(ctx, []client.Op{client.OpDelete("p#a"), client.OpDelete("p#c")})
	require.NoError(t, err)
	_, err = store.ScanSnapshotPage(ctx, first.NextStart, "", first.Cursor, 0)
	require.ErrorIs(t, err, client.ErrSnapshotLost)
	require.ErrorContains(t, err, `partition "p#"`)
	// A unary call is not retried while the restarted nodes reconnect.
	for isRetryable := true; isRetryable; isRetryable = status.Code(err) == codes.Unavailable {
		_, err = pb.NewKVClient(cluster.Admin()).Scan(ctx, &pb.ScanRequest{Start: []byte(first.NextStart), Cursor: []byte(first.Cursor)})
	}
	require.Equal(t, codes.Aborted, status.Code(err), err)
}

func TestEveryReaderTakesLargePartitionFromOneSnapshot(t *testing.T) {
	for name, shape := range map[string]struct{ recordCount, keyBytes, valueBytes int }{
		"many records": {pb.MaxScanLimit + 500, 5, 0},
		"large values": {50, 5, 100 << 10},
		"longest keys": {600, pb.MaxKeyBytes - len("p#"), 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 1)
			store := connect(t, cluster.Endpoints()...)
			var keys []string
			var records []client.Record
			for index := range shape.recordCount {
				keys = append(keys, fmt.Sprintf("p#%0*d", shape.keyBytes, index))
				records = append(records, client.Record{Key: keys[index], Value: bytes.Repeat([]byte("v"), shape.valueBytes)})
			}
			require.NoError(t, store.Load(t.Context(), records))
			ctx, cancel := context.WithCancel(t.Context())
			writePair := func() error {
				_, err := store.Txn(ctx, []client.Op{client.OpPut(keys[0], nil), client.OpPut(keys[len(keys)-1], nil)})
				return err
			}
			var writers sync.WaitGroup
			defer writers.Wait()
			defer cancel()
			require.NoError(t, writePair())
			for range 2 {
				writers.Go(func() {
					for writePair() == nil {
						continue
					}
				})
			}
			readers := listScanReaders(t, cluster, store, len(keys))
			if len(keys) <= pb.MaxBatchGetKeys {
				readers = append(readers, slices.Repeat(listBatchReaders(t, cluster, store, keys), 4)...)
			}
			for _, reader := range readers {
				for range 3 {
					versions := reader.readVersions()
					require.Len(t, versions, len(keys), reader.name)
					if versions[0] != versions[len(keys)-1] {
						t.Errorf("%s returned versions %s and %s for the keys of one transaction", reader.name, versions[0], versions[len(keys)-1])
					}
				}
			}
		})
	}
}

type partitionReader struct {
	name         string
	readVersions func() []string
}

func appendVersions(versions []string, records []*pb.Record) []string {
	for _, record := range records {
		versions = append(versions, fmt.Sprint(record.Version))
	}
	return versions
}

func listVersions(records []client.Record) (versions []string) {
	for _, record := range records {
		versions = append(versions, fmt.Sprint(record.Version))
	}
	return versions
}

func executeOnStream(t *testing.T, cluster *localcluster.Cluster, request *pb.Request) *pb.Response {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := pb.NewKVClient(cluster.Admin()).Stream(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{request}}))
	for {
		batch, err := stream.Recv()
		require.NoError(t, err)
		if len(batch.Responses) > 0 {
			require.Nil(t, batch.Responses[0].Failure)
			return batch.Responses[0]
		}
	}
}

func listScanReaders(t *testing.T, cluster *localcluster.Cluster, store *client.Client, recordCount int) []partitionReader {
	readers := []partitionReader{
		{"Scan", func() []string { return listVersions(scanAll(t, store)) }},
		{"streamed scan", func() (versions []string) {
			for page := (&pb.Response{NextStart: []byte("p#")}); len(page.NextStart) > 0; {
				page = executeOnStream(t, cluster, &pb.Request{Scan: &pb.ScanRequest{Start: page.NextStart, Cursor: page.Cursor, PinSnapshot: true}})
				versions = appendVersions(versions, page.Records)
			}
			return versions
		}},
	}
	for _, limit := range []uint32{0, 500} {
		readers = append(readers, partitionReader{fmt.Sprint("unary Scan with limit ", limit), func() (versions []string) {
			for request := (&pb.ScanRequest{Start: []byte("p#"), Limit: limit, PinSnapshot: true}); len(request.Start) > 0; {
				page, err := pb.NewKVClient(cluster.Admin()).Scan(t.Context(), request)
				require.NoError(t, err)
				versions, request.Start, request.Cursor = appendVersions(versions, page.Records), page.NextStart, page.Cursor
			}
			return versions
		}})
	}
	for _, command := range [][]string{{"scan", "--output", "json"}, {"scan", "--output", "json", "--limit", fmt.Sprint(recordCount)}, {"export"}} {
		readers = append(readers, partitionReader{command[0], func() (versions []string) {
			for line := range strings.Lines(harness.RunOn(t, cluster, command...).RequireSuccess(t)) {
				var record struct{ Version json.Number }
				require.NoError(t, json.Unmarshal([]byte(line), &record))
				versions = append(versions, record.Version.String())
			}
			return versions
		}})
	}
	return readers
}

func listBatchReaders(t *testing.T, cluster *localcluster.Cluster, store *client.Client, keys []string) []partitionReader {
	var encodedKeys [][]byte
	for _, key := range keys {
		encodedKeys = append(encodedKeys, []byte(key))
	}
	return []partitionReader{
		{"BatchGet", func() []string {
			records, err := store.BatchGet(t.Context(), keys...)
			require.NoError(t, err)
			return listVersions(records)
		}},
		{"unary BatchGet", func() []string {
			response, err := pb.NewKVClient(cluster.Admin()).BatchGet(t.Context(), &pb.BatchGetRequest{Keys: encodedKeys})
			require.NoError(t, err)
			return appendVersions(nil, response.Records)
		}},
		{"streamed get", func() (versions []string) {
			for get := (&pb.BatchGetRequest{Keys: encodedKeys}); len(get.Keys) > 0; {
				response := executeOnStream(t, cluster, &pb.Request{Get: get})
				versions = appendVersions(versions, response.Records)
				get = &pb.BatchGetRequest{Keys: encodedKeys[len(versions):], SnapshotId: response.SnapshotId}
			}
			return versions
		}},
	}
}

package data_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

func TestReadsOfOnePartitionSeeWholeTransactions(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 1), t.Context()
	store := connect(t, cluster.Endpoints()...)
	var seats []client.Record
	var keys []string
	for section, seatCount := range []int{300, 1200} {
		for seat := range seatCount {
			keys = append(keys, fmt.Sprintf("sec%d#%04d", section, seat))
			seats = append(seats, client.Record{Key: keys[len(keys)-1]})
		}
	}
	require.NoError(t, store.Load(ctx, seats))
	const first, last = 300, 1499
	writePair := func() error {
		_, err := store.Txn(ctx, []client.Op{client.OpPut(keys[first], nil), client.OpPut(keys[last], nil)})
		return err
	}
	require.NoError(t, writePair())
	for range 4 {
		go func() {
			for writePair() == nil {
				continue
			}
		}()
	}

	for name, readVersions := range map[string]func() []uint64{
		"Scan": func() (versions []uint64) {
			for _, record := range scanAll(t, store) {
				versions = append(versions, record.Version)
			}
			return versions
		},
		"BatchGet without a route": func() (versions []uint64) {
			records, err := connect(t, cluster.Endpoints()...).BatchGet(ctx, keys...)
			require.NoError(t, err)
			for _, record := range records {
				versions = append(versions, record.Version)
			}
			return versions
		},
		"unary Scan": func() (versions []uint64) {
			for start := []byte("sec"); len(start) > 0; {
				page, err := pb.NewKVClient(cluster.Admin()).Scan(ctx, &pb.ScanRequest{Start: start})
				require.NoError(t, err)
				for _, record := range page.Records {
					versions = append(versions, record.Version)
				}
				start = page.NextStart
			}
			return versions
		},
	} {
		for range 50 {
			versions := readVersions()
			require.Equal(t, versions[first], versions[last], name)
		}
	}
}

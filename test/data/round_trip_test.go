package data_test

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/harness"
)

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// generateEdgeRecord draws each field from the edges of what is accepted, and just past them.
func generateEdgeRecord(random *rand.Rand) client.Record {
	generateBytes := func(lengths ...int) []byte {
		length := chooseOne(random, lengths...)
		pattern := chooseOne(random, "\x00", "\xff", "#", "\"\\", "\r\n", "\ufeff", "\u2028", "\ufffd", "\xed\xa0\x80", "é", " ")
		return bytes.Repeat([]byte(pattern), length)[:length]
	}
	latest := time.UnixMicro(pb.MaxExpiryMicros)
	return client.Record{
		Key:     string(generateBytes(0, 1, 6, pb.MaxKeyBytes-1, pb.MaxKeyBytes, pb.MaxKeyBytes+1)),
		Value:   generateBytes(0, 0, 1, 1, 6, 6, pb.MaxValueBytes, pb.MaxValueBytes+1),
		Version: chooseOne(random, 0, 1, 1<<53+1, 1<<62, pb.GetMaxLoadedVersion(time.Now()), 1<<64-1),
		ExpiresAt: chooseOne(random, time.Time{}, time.Now().Add(pb.MaxTTL).Truncate(time.Microsecond), latest,
			latest.Add(time.Microsecond), time.Unix(1<<50, 0)),
	}
}

func TestAcceptedRecordsSurviveEveryTransfer(t *testing.T) {
	random, cluster := rand.New(rand.NewPCG(1, 2)), startCluster(t, 1, "m")
	store, expected := connect(t, cluster.Endpoints()...), map[string]client.Record{}
	for range 200 {
		record := generateEdgeRecord(random)
		if err := store.Load(t.Context(), []client.Record{record}); err == nil {
			expected[record.Key] = record
		} else {
			var rejected *client.RejectedError
			require.ErrorAs(t, err, &rejected)
			require.Equal(t, client.ReasonInvalid, rejected.Reason)
		}
	}
	require.Greater(t, len(expected), 20)

	for _, commands := range [][2]string{{"backup", "restore"}, {"export", "import"}, {"backup", "restore"}} {
		path := filepath.Join(t.TempDir(), "transfer")
		harness.RunOn(t, cluster, commands[0], path).RequireSuccess(t)
		cluster = startCluster(t, 1)
		harness.RunOn(t, cluster, commands[1], path).RequireSuccess(t)

		records := scanAll(t, connect(t, cluster.Endpoints()...))
		require.Equal(t, len(expected), len(records), commands)
		for _, record := range records {
			source := expected[record.Key]
			require.True(t, bytes.Equal(source.Value, record.Value), "%v changed the value of %.20q", commands, record.Key)
			require.True(t, source.ExpiresAt.Equal(record.ExpiresAt), "%v changed the expiry of %.20q", commands, record.Key)
			require.Greater(t, record.Version, source.Version)
			expected[record.Key] = record
		}
	}
}

func TestNoInputIsReinterpreted(t *testing.T) {
	cluster := startCluster(t, 1)
	runScript(t, cluster, "SPLITKV_TTL=1h splitkv put seat sold && splitkv incr count --by 010")
	records, err := connect(t, cluster.Endpoints()...).BatchGet(t.Context(), "seat", "count")
	require.NoError(t, err)
	assert.Zero(t, records[0].ExpiresAt)
	assert.Equal(t, "10", string(records[1].Value))
	_, err = pb.NewKVClient(cluster.Admin()).Put(t.Context(), &pb.PutRequest{
		Key: []byte("seat"), Condition: &pb.Condition{Kind: pb.Condition_KIND_PRESENT, Value: []byte("held")},
	})
	assert.Equal(t, codes.InvalidArgument, status.Code(err))
}

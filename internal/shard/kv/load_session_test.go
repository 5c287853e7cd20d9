package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func newSessionLoad(shardVersion, givenVersion uint64, keys ...string) *pb.LoadRequest {
	load := &pb.LoadRequest{Session: &pb.LoadSession{Id: []byte("session")}, ExpectedVersions: make([]uint64, len(keys)+1)}
	load.ExpectedVersions[len(keys)] = shardVersion
	for _, key := range keys {
		load.ConditionalRecords = append(load.ConditionalRecords, &pb.Record{Key: []byte(key), Version: givenVersion})
	}
	return load
}

func newSessionProbe() *pb.LoadRequest {
	probe := newSessionLoad(0, 0, "z")
	probe.ExpectedVersions[0] = pb.ProbeVersion
	return probe
}

func (s *testShard) executeLoad(load *pb.LoadRequest) *pb.Response {
	request := &pb.Request{Load: load}
	require.NoError(s.t, request.Validate())
	writes := []Write{{PreparedWrite: prepareWrite(request)}}
	_, _, err := Fetch(s.rows, CachedVersions{}, writes)
	require.NoError(s.t, err)
	return s.evaluate(&writes[0])
}

func TestProbeFencesEarlierSessionLoadsUnderEveryLeader(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		s := newTestShard(t)
		delayed := newSessionLoad(s.executeLoad(newSessionProbe()).Version, 0, "seat")
		delayed.WriteId = s.newWriteID(1, false)
		s.executeLoad(&pb.LoadRequest{ConditionalRecords: []*pb.Record{{Key: []byte("a")}}, ExpectedVersions: []uint64{pb.ProbeVersion}})
		if changesLeader {
			s.changeLeader()
		}
		refusal := s.executeLoad(delayed)
		require.Zero(t, refusal.LoadedCount)
		require.Zero(t, s.get("seat").Version)
		require.Equal(t, refusal.String(), s.executeLoad(delayed).String(), "a retry with the same write ID")

		s.execute(newIncrement("counter", 1))
		require.EqualValues(t, 1, s.executeLoad(newSessionLoad(refusal.Version, 0, "seat")).LoadedCount)
	}
}

func TestReceiptCoversEveryLoadOfItsVersionAndIsHidden(t *testing.T) {
	s := newTestShard(t)
	s.executeLoad(newSessionLoad(0, 4, "a", "z"))
	s.executeLoad(newSessionLoad(0, 5, "m", "p"))
	s.executeLoad(newSessionLoad(0, 5, "c", "d"))
	entry, err := DecodeEntry(s.log[0])
	require.NoError(t, err)
	require.Zero(t, entry.LatestExpiry, "a receipt counts as a record with a TTL")
	s.now = s.now.Add(pb.MaxTTL)
	s.changeLeader()
	reader := &ShardReader{Shard: &pb.Shard{}, Reader: Reader{Source: s.rows, LogTime: s.now}}
	require.NoError(t, reader.ScanIdempotencyResults(nil, func(result *pb.IdempotencyResult) bool {
		t.Errorf("a backup holds %v", result)
		return true
	}))

	deletion := newSessionProbe()
	deletion.Session.DeleteReceipt = true
	expected := &pb.LoadReceipt{Version: 5, FirstKey: []byte("c"), LastKey: []byte("p")}
	require.Equal(t, expected.String(), s.executeLoad(deletion).Session.Receipt.String())
	s.applyAll()
	require.Len(t, s.rows, 6)
}

func TestSessionLoadNeedsItsShardsStart(t *testing.T) {
	s := newTestShard(t)
	s.base.Range.Start = []byte("m")
	s.changeLeader()
	load := newSessionLoad(0, 0, "seat")
	refusal := s.executeLoad(load)
	require.Zero(t, refusal.LoadedCount)
	load.Session.ShardStart = refusal.Session.ShardStart
	require.EqualValues(t, 1, s.executeLoad(load).LoadedCount)
}

func TestOnlySessionLoadsGetTaggedVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, tag := newTestShard(t), rapid.Uint16().Draw(t, "tag")
		load := newSessionLoad(0, rapid.Uint64Max(1<<62).Draw(t, "givenVersion"), "seat")
		load.Session.VersionTag = uint32(tag)
		version := s.executeLoad(load).Version
		require.Greater(t, version, load.ConditionalRecords[0].Version)
		require.True(t, pb.HasVersionTag(version, tag))
		require.False(t, pb.HasVersionTag(version, tag+1))

		other := newTestShard(t)
		other.base.LastVersion = ids.Version(version - 1)
		other.changeLeader()
		require.Equal(t, version+1, other.execute(newIncrement("counter", 1)).Version)
		require.Equal(t, version+1, other.get("counter").Version)
		require.Equal(t, version+1, newTestShard(t).executeLoad(&pb.LoadRequest{Records: []*pb.Record{{Key: []byte("a"), Version: version - 1}}}).Version)
	})
}

func TestNewIdempotencyKeyIsRejectedWhileResultsAreMissing(t *testing.T) {
	s, known, unknown := newTestShard(t), newIncrement("sold", 1), newIncrement("sold", 1)
	known.IdempotencyKey, unknown.IdempotencyKey = []byte("known"), []byte("unknown")
	s.execute(known)
	probe := newSessionProbe()
	probe.Session.MissingResultsMs = uint32(pb.IdempotencyWindow.Milliseconds())
	s.executeLoad(probe)
	for range 2 {
		s.now = s.now.Add(pb.IdempotencyWindow / 2)
		require.Equal(t, pb.Failure_REASON_RESULTS_MISSING, s.execute(unknown).Failure.GetReason())
		require.True(t, s.execute(known).Replayed)
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, s.execute(newIncrement("other", 1)).Outcome)
		s.changeLeader()
	}
	s.now = s.now.Add(time.Second)
	require.Equal(t, []int64{2}, s.execute(unknown).Counters)
}

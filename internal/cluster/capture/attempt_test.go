package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// answerSurvey reports that node leads a shard whose ID and generation are node+10.
func answerSurvey(a *attempt, node ids.NodeID, start, end string, writesPerSecond float64) []request {
	shard := &pb.Shard{Id: uint64(node) + 10, Generation: uint64(node) + 10, Start: []byte(start), End: []byte(end)}
	return a.receiveReply(node, &peerpb.CaptureMessage{Step: peerpb.CaptureMessage_STEP_SURVEY, Shards: []*pb.ShardStatus{{
		Route: &pb.Route{Shard: shard, LeaderNodeId: uint64(node), Term: 1}, Load: &pb.ShardLoad{WritesPerSecond: writesPerSecond},
	}}}, 0)
}

func answerRequest(a *attempt, sent request, index ids.Index, now time.Duration) []request {
	reply := NewReply(sent.message)
	reply.Shards = []*pb.ShardStatus{describeCapture(sent.message.ShardIds[0], index)}
	return a.receiveReply(sent.to, reply, now)
}

func requireRequests(t *testing.T, requests []request, step peerpb.CaptureMessage_Step, nodes ...ids.NodeID) {
	t.Helper()
	require.Len(t, requests, len(nodes))
	for index, node := range nodes {
		require.Equal(t, node, requests[index].to)
		require.Equal(t, step, requests[index].message.Step)
	}
}

// pauseQuietShard surveys a quiet shard on node 1 and a busy one on node 2. Node 3 is dead.
func pauseQuietShard(t *testing.T) (*attempt, request) {
	a, _ := startAttempt(1, DefaultPauseLimit, []ids.NodeID{1, 2, 3}, 0)
	require.Empty(t, answerSurvey(a, 2, "m", "", 60_000))
	requests := answerSurvey(a, 1, "", "m", 2000)
	requireRequests(t, requests, peerpb.CaptureMessage_STEP_PAUSE, 1)
	return a, requests[0]
}

func TestBusyShardPausesLastAndResumesFirst(t *testing.T) {
	a, quiet := pauseQuietShard(t)
	busy := answerRequest(a, quiet, 7, 0)
	requireRequests(t, busy, peerpb.CaptureMessage_STEP_PAUSE, 2)
	require.Empty(t, answerRequest(a, quiet, 7, 0), "a duplicated reply must not release the shards")
	releases := answerRequest(a, busy[0], 7, 0)
	requireRequests(t, releases, peerpb.CaptureMessage_STEP_RELEASE, 2, 1)
	require.Empty(t, answerRequest(a, releases[0], 7, 0))
	saves := answerRequest(a, releases[1], 7, 0)
	require.Empty(t, answerRequest(a, saves[0], 7, 0))

	// A slow save goes on while its node answers.
	for now := tickInterval; now < 3*replyTimeout; now += tickInterval {
		requireRequests(t, a.tick(now), peerpb.CaptureMessage_STEP_SAVE, 2, 1)
		a.receiveReply(1, NewReply(saves[1].message), now)
	}
	require.False(t, a.isFinished)
	answerRequest(a, saves[1], 7, 3*replyTimeout)
	require.True(t, a.isFinished)
	require.NoError(t, a.err)
}

func TestFailedQuietShardNeverPausesBusyShard(t *testing.T) {
	a, quiet := pauseQuietShard(t)
	requireRequests(t, answerRequest(a, quiet, 7, 2*DefaultPauseLimit), peerpb.CaptureMessage_STEP_DISCARD, 2, 1)
	require.ErrorIs(t, a.err, replica.ErrFenceExpired)

	a, _ = pauseQuietShard(t)
	requireRequests(t, a.tick(replyTimeout), peerpb.CaptureMessage_STEP_DISCARD, 2, 1)
	require.NotErrorIs(t, a.err, replica.ErrFenceExpired, "silence must not raise the pause limit")
}

func TestReleaseOfAnotherStateVoidsAttempt(t *testing.T) {
	a, quiet := pauseQuietShard(t)
	releases := answerRequest(a, answerRequest(a, quiet, 7, 0)[0], 7, 0)
	answerRequest(a, releases[0], 8, 0)
	require.ErrorContains(t, a.err, "twice")
}

func TestSurveyDoesNotCombineParentWithChild(t *testing.T) {
	a, _ := startAttempt(1, DefaultPauseLimit, []ids.NodeID{1, 2, 3}, 0)
	require.Empty(t, answerSurvey(a, 2, "m", "", 0))
	require.Empty(t, answerSurvey(a, 1, "", "", 0))
	requireRequests(t, answerSurvey(a, 3, "", "m", 0), peerpb.CaptureMessage_STEP_PAUSE, 3, 2)
}

func TestPauseLimitIsBounded(t *testing.T) {
	require.Equal(t, DefaultPauseLimit, getPauseLimit(attemptsPerPauseLimit-1))
	require.Equal(t, 2*DefaultPauseLimit, getPauseLimit(attemptsPerPauseLimit))
	require.Equal(t, maxPauseLimit, getPauseLimit(1000))
}

package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/test/knownbugs"
)

// One bit changes in a piece of the only base. The leaders check their files four times per retention.
func TestKnownBugArchiveStatusMissesChangedBytes(t *testing.T) {
	t.Parallel()
	const retention = time.Minute
	c := newArchivedCluster(t, Options{Seed: 1})
	c.putValue("p02#a", "in the base")
	c.startArchive(uint32(retention.Seconds()), secondsPerDay)
	c.requireRestoredValue(0, "p02#a", "in the base")

	file := c.store.ListObjects("pieces/")[0]
	data, err := objectstore.ReadObject(t.Context(), c.store, file)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, c.store.Delete(t.Context(), file))
	require.NoError(t, objectstore.WriteObject(t.Context(), c.store, file, data))

	hasReportedError := c.RunUntil(func() bool { return c.FindLeader("p02#a").Node().GetArchiveStatus().GetError() != "" }, retention)
	lag := c.Now().Sub(c.getRestorableTime())
	_, err = c.restoreAt(0, keys.Range{})
	require.True(t, err == nil || errors.Is(err, piece.ErrCorrupt), err)
	knownbugs.ExpectFailure(t, "LOSS-96", !hasReportedError && lag < maxArchiveLag && err != nil,
		fmt.Sprintf("the status reported an error: %t, and a lag of %v; a restore ended with: %v", hasReportedError, lag.Round(100*time.Millisecond), err))
}

// The dashboard plots the sum of the nodes' intervals. A served write changes those, and failed writes should too.
func TestKnownBugLatencyHistoryOmitsFailedRequests(t *testing.T) {
	t.Parallel()
	const writeCount = 10
	s := newScenario(t, 1, nil)
	getIntervals := func() *pb.GetLatencyHistoryResponse {
		total := &pb.GetLatencyHistoryResponse{}
		for _, m := range s.Machines {
			latency.AddHistory(total, m.Node().GetLatencyHistory(keys.Range{}))
		}
		return &pb.GetLatencyHistoryResponse{Intervals: total.Intervals}
	}
	initial := getIntervals()
	s.executeOnce(s.other, NewPut(leftSeat, "served"))
	beforeOutage := getIntervals()
	s.False(proto.Equal(initial, beforeOutage), "the history lacks a served write")

	shardID := s.FindRoute(leftSeat).Shard.Id
	s.Network.Drop(func(p *Packet) bool { return p.Message.Replica.GetShardId() == shardID })
	startTime := s.Elapsed()
	var writes []*Operation
	for index := range writeCount {
		writes = append(writes, s.sendOnce(s.Machines[index%len(s.Machines)], NewPut(leftSeat, fmt.Sprint(index))))
	}
	for _, write := range writes {
		s.NotEqual(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
	}
	duration := (s.Elapsed() - startTime).Round(100 * time.Millisecond)
	s.RunFor(latency.IntervalDuration)
	isUnchanged := proto.Equal(beforeOutage, getIntervals())
	knownbugs.ExpectFailure(t, "TOOL-35", isUnchanged,
		fmt.Sprintf("%d writes to a shard without a majority failed within %v; the history is unchanged: %t", writeCount, duration, isUnchanged))
}

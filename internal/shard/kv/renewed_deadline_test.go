package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

var storedRejection = newResult(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: pb.Failure_REASON_RESTORING}})

// The leader has dropped the rejection, but this replica's generations end at other times.
func TestResultOfRenewedDeadlineReplacesRejection(t *testing.T) {
	id := writeID{client: clientID{low: 7}, sequence: 1, deadline: 200}
	addRejection := func(table *RetryTable) { table.add(id.client, 0, storedResult{1, 100, storedRejection}) }
	addResult := func(table *RetryTable) { table.add(id.client, 0, storedResult{1, id.deadline, result{version: 5}}) }
	for name, build := range map[string]func(*RetryTable) *RetryTable{
		"one session": func(table *RetryTable) *RetryTable { addResult(table); return table },
		"shared generations": func(table *RetryTable) *RetryTable {
			table.Clone()
			addResult(table)
			table.Clone()
			table.add(id.client, 0, storedResult{2, id.deadline, result{version: 6}})
			return table
		},
		"merged parents": func(table *RetryTable) *RetryTable {
			sibling := &RetryTable{}
			addResult(sibling)
			table.add(id.client, 0, storedResult{2, id.deadline, result{version: 6}})
			return MergeRetryTables(0, sibling.Clone(), table.Clone())
		},
	} {
		table := &RetryTable{}
		addRejection(table)
		table = build(table)
		decoded, err := DecodeRetryTable(table.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded.GetSize(), table.GetSize(), name)
		for _, replica := range []*RetryTable{table, decoded} {
			stored, _ := replica.find(&id)
			require.Equal(t, &result{version: 5}, stored, name)
		}
	}
}

// A replayed rejection would leave the table before the new deadline, and so not stop a delayed attempt.
func TestRejectionAnswersNoAttemptWithLaterDeadline(t *testing.T) {
	for version, expected := range map[ids.ClusterVersion]pb.Outcome{
		ids.ClusterVersion3: pb.Outcome_OUTCOME_REJECTED, ids.MaxClusterVersion: pb.Outcome_OUTCOME_APPLIED,
	} {
		s, txn := newTestShard(t), newIncrement("a", 1)
		txn.WriteId = s.newWriteID(1, true)
		s.base.Retries.add(clientID{low: txn.WriteId.ClientLow}, 0, storedResult{1, ids.Timestamp(txn.WriteId.DeadlineMicros), storedRejection})
		s.changeLeader()
		s.evaluator.SetClusterVersion(version)
		require.Equal(t, pb.Outcome_OUTCOME_REJECTED, s.execute(txn).Outcome)
		txn.WriteId.DeadlineMicros += time.Second.Microseconds()
		require.Equal(t, expected, s.execute(txn).Outcome)
		s.changeLeader()
		require.Equal(t, []int64{1}, s.execute(txn).Counters)
	}
}

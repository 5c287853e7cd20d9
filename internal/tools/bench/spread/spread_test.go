package spread

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

const unreadableStart = 'a'

// fakeStore is correct, except that every tenth write has the given outcome and effect.
type fakeStore struct {
	outcome   pb.Outcome
	hasEffect bool

	mutex       sync.Mutex
	records     map[string]client.Record
	lastVersion uint64
}

func (s *fakeStore) Submit(request *pb.Request, _ time.Duration, done func(*pb.Response)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := string(request.FirstKey())
	if s.records[key].Version != request.Txn.Conditions[0].Version {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT})
		return
	}
	outcome, hasEffect := pb.Outcome_OUTCOME_APPLIED, true
	if s.lastVersion++; s.lastVersion%10 == 0 {
		outcome, hasEffect = s.outcome, s.hasEffect
	}
	if hasEffect {
		s.records[key] = client.Record{Value: request.Txn.Mutations[0].Value, Version: s.lastVersion}
	}
	done(&pb.Response{Outcome: outcome, Version: s.lastVersion})
}

func (s *fakeStore) BatchGet(_ context.Context, keys ...string) (records []client.Record, _ error) {
	for _, key := range keys {
		if key[0] == unreadableStart {
			return nil, context.DeadlineExceeded
		}
		records = append(records, s.records[key])
	}
	return records, nil
}

func TestRunReportsExactlyTheWrongAnswers(t *testing.T) {
	routes := []*pb.Route{{Shard: &pb.Shard{}}, {Shard: &pb.Shard{Start: []byte("m")}}}
	for name, test := range map[string]struct {
		outcome                pb.Outcome
		hasEffect, isViolation bool
	}{
		"applied":                {pb.Outcome_OUTCOME_APPLIED, true, false},
		"refused":                {pb.Outcome_OUTCOME_REJECTED, false, false},
		"unknown with effect":    {pb.Outcome_OUTCOME_UNKNOWN, true, false},
		"unknown without effect": {pb.Outcome_OUTCOME_UNKNOWN, false, false},
		"lost write":             {pb.Outcome_OUTCOME_APPLIED, false, true},
		"refused with effect":    {pb.Outcome_OUTCOME_REJECTED, true, true},
		"false conflict":         {pb.Outcome_OUTCOME_CONFLICT, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			store := &fakeStore{outcome: test.outcome, hasEffect: test.hasEffect, records: map[string]client.Record{}}
			options := Options{Rate: 10_000, Duration: 50 * time.Millisecond, Timeout: time.Minute, Seed: 1}
			result, err := Run(t.Context(), store, routes, options)
			require.NoError(t, err)
			require.Positive(t, result.AppliedCount)
			require.Equal(t, test.isViolation, result.ViolationCount > 0, "%v", result.Violations)
		})
	}
}

func TestUnreadableShardLeavesTheOthersChecked(t *testing.T) {
	routes := []*pb.Route{{Shard: &pb.Shard{Start: []byte{unreadableStart}}}, {Shard: &pb.Shard{Start: []byte("m")}}}
	store := &fakeStore{outcome: pb.Outcome_OUTCOME_APPLIED, hasEffect: true, records: map[string]client.Record{}}
	result, err := Run(t.Context(), store, routes, Options{Rate: 10_000, Duration: 50 * time.Millisecond, Timeout: time.Minute, Seed: 1})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	maps.DeleteFunc(store.records, func(key string, _ client.Record) bool { return key[0] == unreadableStart })
	require.NotEmpty(t, store.records)
	require.Len(t, store.records, result.CheckedKeyCount)
}

func TestRunWritesInNoPartitionOfTheUser(t *testing.T) {
	routes := []*pb.Route{{Shard: &pb.Shard{Start: []byte("a#"), End: []byte("a$")}}, {Shard: &pb.Shard{Start: []byte("b#")}}}
	store := &fakeStore{outcome: pb.Outcome_OUTCOME_APPLIED, hasEffect: true, records: map[string]client.Record{}}
	_, err := Run(t.Context(), store, routes, Options{Rate: 10_000, Duration: 50 * time.Millisecond, Timeout: time.Minute, Seed: 1})
	require.NoError(t, err)
	require.NotEmpty(t, store.records)
	for key := range store.records {
		require.Equal(t, "b$", key[:2])
	}
}

package client

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestInvalidWriteIsRejectedWithoutBeingSent(t *testing.T) {
	cluster, _ := startManualMock(t)
	c := cluster.connect(Config{})
	for expectedMessage, ops := range map[string][]Op{
		"has no mutation":      {OpCheck("a", IfAbsent())},
		"key is empty":         {OpPut("", nil)},
		"key is 4097 bytes":    {OpPut(strings.Repeat("k", 4097), nil)},
		"has 129 conditions":   slices.Repeat([]Op{OpGet("a"), OpDelete("b"), OpDelete("c")}, 43),
		"it must be positive":  {OpPut("a", nil, WithTTL(0))},
		"must not be negative": {OpSetTTL("a", -time.Second)},
		"only to a put":        {OpDelete("a", WithTTL(time.Second))},
		"only to an increment": {OpPut("a", nil, WithMax(1))},
		"takes one TTL":        {OpPut("a", nil, WithTTL(time.Second), WithTTL(time.Hour))},
		"one min and one max":  {OpIncrement("a", 1, WithMax(1), WithMax(2))},
		"has no condition":     {OpPut("a", nil), OpCheck("a")},
		"one idempotency key":  {OpPut("a", nil, WithIdempotencyKey(""))},
	} {
		_, err := c.Txn(t.Context(), ops)
		var rejected *RejectedError
		require.ErrorAs(t, err, &rejected)
		require.Equal(t, ReasonInvalid, rejected.Reason)
		require.Contains(t, rejected.Message, expectedMessage)
	}
	_, err := c.Txn(t.Context(), []Op{OpPut("a", nil)}, IfAbsent())
	require.ErrorContains(t, err, "a condition needs a key")
	err = c.Load(t.Context(), []Record{{Key: "a", ExpiresAt: time.Unix(1<<50, 0)}})
	require.ErrorContains(t, err, "the limit is 9999")
	require.Zero(t, c.Stats().AttemptCount)
}

func TestConflictCarriesCurrentRecord(t *testing.T) {
	requests := make(chan *pb.TxnRequest, 1)
	c := startMock(t, func(e exchange) *pb.Response {
		requests <- e.Txn
		return &pb.Response{
			Outcome: pb.Outcome_OUTCOME_CONFLICT,
			Current: &pb.Record{Key: []byte("a"), Value: []byte("theirs"), Version: 3, ExpiresAtMicros: 9},
		}
	}).connect(Config{})

	_, err := c.Put(t.Context(), "a", []byte("mine"), IfVersion(2), WithTTL(1001*time.Microsecond), WithIdempotencyKey("once"))
	require.Equal(t, &ConflictError{
		Current: Record{Key: "a", Value: []byte("theirs"), Version: 3, ExpiresAt: time.UnixMicro(9)},
	}, err)
	sent := <-requests
	expected := &pb.TxnRequest{
		Conditions:     []*pb.Condition{{Kind: pb.Condition_KIND_VERSION_EQUALS, Key: []byte("a"), Version: 2}},
		Mutations:      []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte("a"), Value: []byte("mine"), TtlMs: 2}},
		IdempotencyKey: []byte("once"), WriteId: sent.WriteId,
	}
	require.Equal(t, expected.String(), sent.String())
}

package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
)

type read string

func (read) GetDeadline() admission.Deadline { return admission.NewDeadline(0, 0) }
func (read) GetSize() int                    { return 1 }

// startRounds starts one round for each of calls, with the IDs and the times 1, 2, and so on.
func startRounds(minIndex ids.Index, calls ...read) (_ *Rounds[read], barrierResults *[]ids.Index) {
	r, results := NewRounds[read](budget.NewPool(1<<20)), new([]ids.Index)
	for position, call := range calls {
		r.Waiting.Push(call)
		r.AddBarrier(func(index ids.Index) { *results = append(*results, index) })
		r.StartRound(uint64(position+1), minIndex, time.Duration(position+1))
	}
	return &r, results
}

func TestReadWaitsForItsOwnRoundAndItsIndex(t *testing.T) {
	r, results := startRounds(7, "first", "second")
	require.Nil(t, r.PopApplied(100))
	require.False(t, r.Confirm(3, 5))
	require.True(t, r.Confirm(1, 5))
	require.Nil(t, r.PopApplied(6))
	require.Equal(t, []read{"first"}, r.PopApplied(7).Calls)
	require.Nil(t, r.PopApplied(100))
	require.Equal(t, []ids.Index{7}, *results)
}

func TestFailedRoundsReturnEveryReadAndBarrier(t *testing.T) {
	r, results := startRounds(0, "first", "second")
	r.Waiting.Push("third")
	r.AddBarrier(func(index ids.Index) { *results = append(*results, index) })
	require.False(t, r.IsRoundDue(false))
	require.True(t, r.IsRoundDue(true))
	require.Equal(t, []read{"first"}, r.AbandonRounds(2))
	require.Equal(t, []read{"second", "third"}, r.Clear())
	require.Equal(t, []ids.Index{0, 0, 0}, *results)
	require.True(t, r.IsEmpty())
}

package checker

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

// newTestRegister returns one key with version 5 and stamp 1.
func newTestRegister() *Registers {
	registers := NewRegisters(1, true)
	registers.Preload(0, Record{5, 1})
	return registers
}

func requireKind(t *testing.T, expected Kind, violation *Violation) {
	t.Helper()
	require.NotNil(t, violation)
	require.Equal(t, expected, violation.Kind, violation.Detail)
}

func TestReadMayShowEitherSideOfConcurrentWrite(t *testing.T) {
	for _, seen := range []Record{{5, 1}, {6, 2}} {
		r := newTestRegister()
		read, write := r.BeginRead(0, 1), r.BeginWrite(0, Write{IfVersion: 5, Stamp: 2}, 2)
		require.Nil(t, r.EndApplied(write, 6, 3))
		require.Nil(t, r.EndObserved(read, seen, 4))
		requireKind(t, StaleRead, r.EndObserved(r.BeginRead(0, 5), Record{5, 1}, 6))
	}
}

func TestReadsDoNotGoBackDuringWrite(t *testing.T) {
	r := newTestRegister()
	write := r.BeginWrite(0, Write{IfVersion: 5, Stamp: 2}, 1)
	require.Nil(t, r.EndObserved(r.BeginRead(0, 2), Record{6, 2}, 3))
	require.Nil(t, r.EndObserved(r.BeginRead(0, 4), Record{5, 1}, 5))
	requireKind(t, StaleRead, r.EndApplied(write, 6, 6))
}

func TestUnknownWriteMayApplyLate(t *testing.T) {
	r := newTestRegister()
	require.Nil(t, r.EndUnknown(r.BeginWrite(0, Write{IfVersion: 5, Stamp: 2}, 1)))
	require.Nil(t, r.EndObserved(r.BeginRead(0, time.Minute), Record{5, 1}, time.Minute+1))
	require.Nil(t, r.CheckFinal(0, Record{9, 2}, time.Hour, time.Hour+1))
}

func TestUnknownWriteCannotApplyOnceItsConditionFails(t *testing.T) {
	r := newTestRegister()
	require.Nil(t, r.EndUnknown(r.BeginWrite(0, Write{IfVersion: 5, Stamp: 2}, 1)))
	require.Nil(t, r.EndApplied(r.BeginWrite(0, Write{IfVersion: 5, Stamp: 3}, 2), 6, 3))
	requireKind(t, PhantomWrite, r.CheckFinal(0, Record{7, 2}, 4, 5))
}

func TestUnknownWritesDoNotAccumulate(t *testing.T) {
	r := NewRegisters(1, true)
	for round := range 10 * maxSegmentEvents {
		now, stamp := time.Duration(round+1)*time.Minute, Stamp(2*round+1)
		require.Nil(t, r.EndUnknown(r.BeginWrite(0, Write{Stamp: stamp, TTL: time.Millisecond}, now)))
		require.Nil(t, r.EndApplied(r.BeginWrite(0, Write{Stamp: stamp + 1, TTL: time.Millisecond}, now),
			ids.Version(stamp), now+1))
		require.True(t, r.CanBegin(0))
	}
}

func TestConflictMustShowFailedCondition(t *testing.T) {
	r := newTestRegister()
	requireKind(t, FalseConflict, r.EndObserved(r.BeginWrite(0, Write{IfVersion: 5, Stamp: 2}, 1), Record{5, 1}, 2))
}

func TestExpiryBounds(t *testing.T) {
	const ttl, holdStart, holdEnd = 5 * time.Second, time.Second, 2 * time.Second
	for name, test := range map[string]struct {
		seen     Record
		at       time.Duration
		expected Kind
	}{
		"absent too early":  {Record{}, holdStart + ttl - 1, EarlyExpiry},
		"absent on time":    {Record{}, holdStart + ttl, ""},
		"present at limit":  {Record{1, 1}, holdEnd + ttl + MaxExpiryDelay, ""},
		"present too late ": {Record{1, 1}, holdEnd + ttl + MaxExpiryDelay + 1, LateExpiry},
	} {
		r := NewRegisters(1, true)
		require.Nil(t, r.EndApplied(r.BeginWrite(0, Write{Stamp: 1, TTL: ttl}, holdStart), 1, holdEnd))
		violation := r.EndObserved(r.BeginRead(0, test.at), test.seen, test.at)
		require.Equal(t, test.expected, cmp.Or(violation, &Violation{}).Kind, name)
	}
}

func TestExpiredHoldDoesNotReturn(t *testing.T) {
	r := NewRegisters(1, true)
	require.Nil(t, r.EndApplied(r.BeginWrite(0, Write{Stamp: 1, TTL: 10}, 1), 1, 2))
	require.Nil(t, r.EndObserved(r.BeginRead(0, 20), Record{}, 21))
	requireKind(t, StaleRead, r.EndObserved(r.BeginRead(0, 22), Record{1, 1}, 23))
}

// simulatedRequest is a request on one key. Its steps are start, execute and end.
type simulatedRequest struct {
	event
	access     Access
	isExecuted bool
}

// simulateHistory runs random requests on a register whose answers are wrong
// with probability errorRate, and returns the history and whether Registers
// found a violation. Puts on an absent key get ttl.
func simulateHistory(random *rand.Rand, errorRate float64, ttl time.Duration) (history []*simulatedRequest, hasViolation bool) {
	registers := NewRegisters(1, true)
	states, lastVersion := []Record{{}}, ids.Version(0)
	var inFlight, delayed []*simulatedRequest
	now, expiry := time.Duration(1), endOfTime
	execute := func(request *simulatedRequest) {
		if now >= expiry {
			states, expiry = append(states, Record{}), endOfTime
		}
		current := states[len(states)-1]
		if random.Float64() < errorRate {
			current = states[random.IntN(len(states))]
		}
		request.isExecuted, request.outcome, request.result = true, outcomeObserved, current
		if request.isWrite && current.Version == request.write.IfVersion {
			lastVersion++
			if expiry = endOfTime; request.write.TTL > 0 {
				expiry = now + request.write.TTL
			}
			request.outcome, request.result = outcomeApplied, Record{lastVersion, request.write.Stamp}
			if states = append(states, request.result); request.write.Stamp == 0 {
				states[len(states)-1] = Record{}
			}
		}
	}
	for ; len(history) < 14 || len(inFlight) > 0; now++ {
		switch choice := random.IntN(4); {
		case choice == 0 && len(history) < 14:
			request := &simulatedRequest{event: event{start: now, isWrite: random.IntN(2) == 0}}
			if request.write.Stamp = Stamp(now); registers.GetState(0).IsPresent() && random.IntN(4) > 0 {
				request.write.IfVersion, request.write.Stamp = registers.GetState(0).Version, Stamp(random.IntN(2))*Stamp(now)
			} else {
				request.write.TTL = ttl
			}
			if request.isWrite {
				request.access = registers.BeginWrite(0, request.write, now)
			} else {
				request.access = registers.BeginRead(0, now)
			}
			history, inFlight = append(history, request), append(inFlight, request)
		case choice == 1 && len(delayed) > 0 && random.IntN(3) == 0:
			late := *delayed[0]
			execute(&late)
			delayed = delayed[1:]
		case len(inFlight) > 0:
			index := random.IntN(len(inFlight))
			request := inFlight[index]
			var violation *Violation
			switch request.end = now; {
			case request.isWrite && random.IntN(8) == 0:
				if !request.isExecuted {
					delayed = append(delayed, request)
				}
				request.outcome, request.end = outcomeUnknown, endOfTime
				violation = registers.EndUnknown(request.access)
			case !request.isExecuted:
				execute(request)
				continue
			case request.outcome == outcomeApplied:
				violation = registers.EndApplied(request.access, request.result.Version, now)
			default:
				violation = registers.EndObserved(request.access, request.result, now)
			}
			inFlight, hasViolation = slices.Delete(inFlight, index, index+1), hasViolation || violation != nil
		}
	}
	return history, hasViolation
}

// isLinearizable judges a whole history with porcupine and a model of its own.
func isLinearizable(history []*simulatedRequest) bool {
	type state struct {
		record      Record
		lastVersion ids.Version
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{state{}} },
		Step: func(before, input, _ any) []any {
			s, request := before.(state), input.(*simulatedRequest)
			holds := request.isWrite && s.record.Version == request.write.IfVersion
			applyWrite := func(version ids.Version) any {
				if request.write.Stamp == 0 {
					return state{Record{}, version}
				}
				return state{Record{version, request.write.Stamp}, version}
			}
			switch {
			case request.outcome == outcomeObserved && !holds && request.result == s.record:
				return []any{s}
			case request.outcome == outcomeApplied && holds && request.result.Version > s.lastVersion:
				return []any{applyWrite(request.result.Version)}
			case request.outcome == outcomeUnknown && holds && request.write.Stamp == 0:
				return []any{s, applyWrite(s.lastVersion)} // a delete need not use up a version
			case request.outcome == outcomeUnknown:
				after := []any{s}
				for version := s.lastVersion + 1; holds && int(version) <= len(history); version++ {
					after = append(after, applyWrite(version))
				}
				return after
			}
			return nil
		},
	}
	var operations []porcupine.Operation
	for _, request := range history {
		operations = append(operations, porcupine.Operation{
			Input: request, Call: int64(request.start), Return: int64(request.end),
		})
	}
	return porcupine.CheckOperations(model.ToModel(), operations)
}

func TestRegistersAgreeWithPorcupine(t *testing.T) {
	violationCount := 0
	for seed := range uint64(20_000) {
		history, hasViolation := simulateHistory(rand.New(rand.NewPCG(seed, 0)), float64(seed%2)*0.15, 0)
		require.Equal(t, !isLinearizable(history), hasViolation, "seed %d: %v", seed, history)
		if hasViolation {
			violationCount++
		}
	}
	require.Greater(t, violationCount, 1000)
}

// A hold that is slower than its TTL makes a concurrent read of an absent key
// ambiguous: it may precede the hold or follow its expiry.
func TestSlowHoldsAreNoViolation(t *testing.T) {
	for seed := range uint64(100_000) {
		history, hasViolation := simulateHistory(rand.New(rand.NewPCG(seed, 0)), 0, time.Duration(1+seed%25))
		require.False(t, hasViolation, "seed %d: %v", seed, history)
	}
}

package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

const mebibyte = 1 << 20

// raceModel copies totalBytes to the learner on node 4, from voter 1 and whichever the SourceRace adds.
type raceModel struct {
	*fixture
	totalBytes uint64
	// getRate returns a source's bytes per second.
	getRate func(source ids.ReplicaID, now time.Duration) float64
	// sourceWaitShare is the share of the time in which the learner waits for a source.
	sourceWaitShare float64

	challengers []ids.ReplicaID
	sentBytes   uint64
}

func newRaceModel(t *testing.T, totalBytes uint64, ratesBySource map[ids.ReplicaID]float64) *raceModel {
	m := &raceModel{fixture: startMove(t, 3), totalBytes: totalBytes, sourceWaitShare: 0.9}
	m.ClusterVersion = ids.ClusterVersion4
	m.getRate = func(source ids.ReplicaID, _ time.Duration) float64 { return ratesBySource[source] }
	return m
}

func (m *raceModel) runCopy() (winner ids.ReplicaID, duration time.Duration) {
	const step = 50 * time.Millisecond
	var race SourceRace
	attempts := map[ids.ReplicaID]*Attempt{1: {Source: 1, TotalBytes: m.totalBytes}}
	for now := step; ; now += step {
		var running []Attempt
		for _, attempt := range attempts {
			byteCount := uint64(m.getRate(attempt.Source, now) * step.Seconds())
			m.sentBytes, attempt.ByteCount = m.sentBytes+byteCount, attempt.ByteCount+byteCount
			if attempt.SourceWait += time.Duration(m.sourceWaitShare * float64(step)); attempt.ByteCount >= m.totalBytes {
				return attempt.Source, now
			}
			running = append(running, *attempt)
		}
		decision := race.Decide(m.View, m.Shard.FindReplicaOnNode(4), running, now)
		if delete(attempts, decision.Loser); decision.Challenger != 0 {
			m.challengers = append(m.challengers, decision.Challenger)
			attempts[decision.Challenger] = &Attempt{Source: decision.Challenger, TotalBytes: m.totalBytes}
		}
	}
}

func TestFastVoterTakesOverFromSlowSource(t *testing.T) {
	m := newRaceModel(t, 360*mebibyte, map[ids.ReplicaID]float64{1: 4 * mebibyte, 2: 100 * mebibyte})
	winner, duration := m.runCopy()
	require.EqualValues(t, 2, winner)
	require.Less(t, duration, 5*time.Second)
	require.Less(t, m.sentBytes, uint64(380*mebibyte))
}

func TestFutileChallengesWasteLittle(t *testing.T) {
	m := newRaceModel(t, 8192*mebibyte, map[ids.ReplicaID]float64{1: 16 * mebibyte, 2: 16 * mebibyte})
	winner, _ := m.runCopy()
	require.EqualValues(t, 1, winner)
	require.NotEmpty(t, m.challengers)
	require.Less(t, float64(m.sentBytes), 1.06*float64(m.totalBytes))
}

func TestStallDiscardsNoProgress(t *testing.T) {
	m := newRaceModel(t, 8192*mebibyte, nil)
	m.getRate = func(source ids.ReplicaID, now time.Duration) float64 {
		if source == 1 && now > 70*time.Second && now < 80*time.Second {
			return 0
		}
		return 100 * mebibyte
	}
	winner, _ := m.runCopy()
	require.EqualValues(t, 1, winner)
	require.Len(t, m.challengers, 1)
}

func TestSourceIsNotChallenged(t *testing.T) {
	setProgress := func(change func(*Progress)) func(*raceModel) {
		return func(m *raceModel) {
			progress := currentProgress
			change(&progress)
			m.progressByNode[2] = progress
		}
	}
	// Voter 3 is current throughout, but the learner replaces it.
	for name, change := range map[string]func(*raceModel){
		"it is fast":                 func(m *raceModel) { m.getRate = func(ids.ReplicaID, time.Duration) float64 { return 70 * mebibyte } },
		"the learner is slow":        func(m *raceModel) { m.sourceWaitShare = 0.3 },
		"a leader may be older":      func(m *raceModel) { m.ClusterVersion = ids.ClusterVersion3 },
		"the other voter is down":    setProgress(func(p *Progress) { p.IsLive = false }),
		"the other voter is missing": setProgress(func(p *Progress) { p.HasResponded = false }),
		"the other voter recovers":   setProgress(func(p *Progress) { p.IsBehind = true }),
		"the other voter lags":       setProgress(func(p *Progress) { p.IsCurrent, p.Lag = false, 1000 }),
	} {
		m := newRaceModel(t, 360*mebibyte, map[ids.ReplicaID]float64{1: 4 * mebibyte})
		change(m)
		m.runCopy()
		require.Empty(t, m.challengers, name)
	}
}

func TestStarvedVoterChallengesOnlyASourceThatStaysSlow(t *testing.T) {
	for stallDuration, expected := range map[time.Duration][]ids.ReplicaID{2 * time.Second: nil, time.Minute: {2}} {
		m := newRaceModel(t, 360*mebibyte, nil)
		starved := currentProgress
		starved.AvailableCoreCount = 1
		m.progressByNode[1], m.progressByNode[2] = Progress{AvailableCoreCount: 3}, starved
		m.getRate = func(source ids.ReplicaID, now time.Duration) float64 {
			if source == 1 && now < stallDuration {
				return 0
			}
			return 100 * mebibyte
		}
		m.runCopy()
		require.Equal(t, expected, m.challengers)
	}
}

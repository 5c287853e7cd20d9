package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarlyGoodSecondsAreNoRelief(t *testing.T) {
	recorder := NewRecorder(25 * time.Millisecond)
	for index := range 150 {
		next := slot{scheduledCount: 100}
		if index >= 40 && index < 100 {
			next.slowCount = 100
		}
		recorder.slots = append(recorder.slots, next)
	}
	_, hasRelief := recorder.FindReliefTime(0, 10*time.Second, 3*time.Second)
	require.False(t, hasRelief)
	duration, hasRelief := recorder.FindReliefTime(0, 15*time.Second, 3*time.Second)
	require.True(t, hasRelief)
	require.Equal(t, 10*time.Second, duration)
}

func TestReliefJudgesSecondsAsCapacityDoes(t *testing.T) {
	recorder := NewRecorder(25 * time.Millisecond)
	for index := range 100 {
		next := slot{scheduledCount: 100}
		if index < 20 {
			next.slowCount = 50
		} else if index%10 == 5 {
			next.slowCount = 5 // 0.5% of its second
		}
		recorder.slots = append(recorder.slots, next)
	}
	duration, hasRelief := recorder.FindReliefTime(0, 10*time.Second, 3*time.Second)
	require.True(t, hasRelief)
	require.Equal(t, 2*time.Second, duration)
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func recordTaskOrder(seed uint64) (order []int, traceHash uint64) {
	scheduler := NewScheduler(seed)
	process := scheduler.NewProcess("test")
	for index := range 20 {
		process.Go(func() { order = append(order, index) })
	}
	scheduler.RunFor(time.Second)
	return order, scheduler.TraceHash()
}

func TestSeedDecidesTaskOrder(t *testing.T) {
	order, hash := recordTaskOrder(1)
	sameOrder, sameHash := recordTaskOrder(1)
	otherOrder, otherHash := recordTaskOrder(2)
	require.Equal(t, order, sameOrder)
	require.Equal(t, hash, sameHash)
	require.ElementsMatch(t, order, otherOrder)
	require.NotEqual(t, order, otherOrder)
	require.NotEqual(t, hash, otherHash)
}

func TestPauseCancelAndKill(t *testing.T) {
	scheduler := NewScheduler(1)
	process := scheduler.NewProcess("test")
	var ran []string
	process.After(time.Second, func() { ran = append(ran, "deferred") })
	cancel := process.After(time.Second, func() { ran = append(ran, "canceled") })
	process.After(time.Hour, func() { ran = append(ran, "killed") })

	process.Pause()
	require.False(t, scheduler.RunUntil(func() bool { return len(ran) > 0 }, time.Minute))
	require.Equal(t, time.Minute, process.Elapsed())
	cancel()
	process.Resume()
	scheduler.RunFor(time.Second)
	process.Kill()
	scheduler.RunFor(2 * time.Hour)
	require.Equal(t, []string{"deferred"}, ran)
}

func TestOtherTasksRunDuringSleep(t *testing.T) {
	scheduler := NewScheduler(1)
	process := scheduler.NewProcess("test")
	var ran []string
	process.OnFailpoint = func(string) { process.Sleep(time.Second) }
	process.Go(func() {
		process.HitFailpoint("sync")
		ran = append(ran, "sleeper")
	})
	process.After(time.Millisecond*500, func() { ran = append(ran, "timer") })
	scheduler.RunFor(2 * time.Second)
	require.Equal(t, []string{"timer", "sleeper"}, ran)
	require.False(t, process.Sleep(time.Second), "Sleep outside a task")
}

func TestNegativeDurationDoesNotTurnClockBack(t *testing.T) {
	scheduler := NewScheduler(1)
	scheduler.RunFor(time.Second)
	scheduler.RunFor(-time.Millisecond)
	require.Equal(t, time.Second, scheduler.Elapsed())
}

package sim

import (
	"cmp"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	defaultMaxTaskDelay = 100 * time.Microsecond
	// One task in slowTaskPeriod may be delayed slowTaskFactor times longer,
	// so that whole chains of other tasks overtake it.
	slowTaskPeriod = 64
	slowTaskFactor = 30
)

// Process is the env.Runtime of one simulated operating system process.
type Process struct {
	// MaxTaskDelay bounds the random delay with which most tasks start.
	MaxTaskDelay time.Duration
	// ClockOffset is the error of the wall clock. Changing it is a clock jump.
	ClockOffset time.Duration
	// OnFailpoint, if set, runs inside the task that reaches a failpoint.
	OnFailpoint func(failpoint string)

	scheduler      *Scheduler
	name           string
	startTime      time.Duration
	paused, killed bool
	frozenSince    *time.Duration
	deferred       []*event // came due while paused
}

var _ env.Runtime = (*Process)(nil)

// NewProcess starts a process. Its name appears in the report of a panic.
func (s *Scheduler) NewProcess(name string) *Process {
	return &Process{MaxTaskDelay: defaultMaxTaskDelay, scheduler: s, name: name, startTime: s.elapsed}
}

// Now implements env.Runtime.
func (p *Process) Now() ids.Timestamp { return p.scheduler.Now().Add(p.ClockOffset) }

// Elapsed implements env.Runtime. It advances during a pause.
func (p *Process) Elapsed() time.Duration { return p.scheduler.elapsed - p.startTime }

// Uint64 implements env.Runtime.
func (p *Process) Uint64() uint64 { return p.scheduler.random.Uint64() }

// Go implements env.Runtime. Tasks start in random order.
func (p *Process) Go(task func()) { p.After(0, task) }

// After implements env.Runtime.
func (p *Process) After(delay time.Duration, task func()) (cancel func()) {
	return p.scheduler.schedule(delay+p.drawTaskDelay(), &event{process: p, task: task}).cancel
}

// RunParallel implements env.Runtime. The calls run in turn, in random order.
func (p *Process) RunParallel(count int, work func(index int) error) (err error) {
	for _, index := range p.scheduler.random.Perm(count) {
		err = cmp.Or(err, work(index))
	}
	return err
}

// NewYielder implements env.Runtime.
func (*Process) NewYielder() *env.Yielder { return nil }

// HitFailpoint implements env.Runtime.
func (p *Process) HitFailpoint(failpoint string) {
	if p.OnFailpoint != nil && !p.killed {
		p.OnFailpoint(failpoint)
	}
}

// Sleep blocks the calling task, as slow I/O does, while other tasks run. The
// caller must hold no lock that they take. Outside a task of this process,
// and once the process is killed, Sleep returns at once. It reports whether it slept.
func (p *Process) Sleep(duration time.Duration) bool {
	c := p.scheduler.running
	if c == nil || c.process != p || p.killed {
		return false
	}
	p.scheduler.schedule(duration, &event{process: p, sleeper: c})
	c.yield(struct{}{})
	return true
}

// Pause holds back the process's tasks until Resume, like SIGSTOP.
func (p *Process) Pause() { p.paused = true }

// Freeze is Pause for a virtual machine: the monotonic clock stands still until Resume.
func (p *Process) Freeze() { p.paused, p.frozenSince = true, new(p.scheduler.elapsed) }

// Resume runs the tasks that came due during the pause, in random order.
func (p *Process) Resume() {
	if p.frozenSince != nil {
		p.startTime += p.scheduler.elapsed - *p.frozenSince
	}
	p.paused, p.frozenSince = false, nil
	for _, e := range p.deferred {
		p.scheduler.schedule(p.drawTaskDelay(), e)
	}
	p.deferred = nil
}

// Kill keeps any further task from starting. A task that has started runs to
// its end, so the caller must first cut it off from disk and network.
func (p *Process) Kill() {
	p.killed = true
	p.Resume()
}

// IsPaused reports whether the process is between Pause and Resume.
func (p *Process) IsPaused() bool { return p.paused }

// IsKilled reports whether Kill was called.
func (p *Process) IsKilled() bool { return p.killed }

func (p *Process) drawTaskDelay() time.Duration {
	limit := p.MaxTaskDelay
	if p.scheduler.random.IntN(slowTaskPeriod) == 0 {
		limit *= slowTaskFactor
	}
	return p.scheduler.DrawDuration(0, limit)
}

package admission

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

// minStepCost is charged before a step runs, so that concurrent workers choose different flows.
const minStepCost = 50 * time.Microsecond

// Job does a short step of its work at each call, until it returns true.
type Job func() (isDone bool)

// Flow is one shard's jobs in one Scheduler. The zero Flow is empty.
type Flow struct {
	jobs []Job
	// usedTime orders the flows. It never falls behind the scheduler's, so an idle flow saves nothing.
	usedTime time.Duration
}

// Scheduler runs the jobs of many flows on a bounded number of tasks, which yield
// to the network and to Raft. So a backlog forms in a Queue, where it can be refused. The next
// step is always of the flow that has used the least time, which measures the rows
// scanned and the waits for the disk alike. A Scheduler is safe for concurrent use.
type Scheduler struct {
	runtime        env.Runtime
	yielder        *env.Yielder
	maxWorkerCount int
	timeSlice      time.Duration

	mutex       sync.Mutex
	workerCount int
	waiting     []*Flow       // the flows with jobs
	usedTime    time.Duration // that of the last flow chosen
}

// NewScheduler returns a Scheduler that runs up to maxWorkerCount steps at a time, and on busy cores yields after timeSlice.
func NewScheduler(runtime env.Runtime, maxWorkerCount int, timeSlice time.Duration) *Scheduler {
	return &Scheduler{runtime: runtime, yielder: runtime.NewYielder(), maxWorkerCount: maxWorkerCount, timeSlice: timeSlice}
}

// GetJobLimit returns how many unfinished jobs of one flow keep every worker busy.
// Further requests belong in a Queue, where they can be refused.
func (s *Scheduler) GetJobLimit() int { return 2 * s.maxWorkerCount }

// Submit appends job to flow.
func (s *Scheduler) Submit(flow *Flow, job Job) {
	s.mutex.Lock()
	s.insertJob(flow, len(flow.jobs), job)
	needsWorker := s.workerCount < s.maxWorkerCount
	if needsWorker {
		s.workerCount++
	}
	s.mutex.Unlock()
	if needsWorker {
		s.runtime.Go(s.runWorker)
	}
}

func (s *Scheduler) insertJob(flow *Flow, index int, job Job) {
	if flow.jobs = slices.Insert(flow.jobs, index, job); len(flow.jobs) == 1 {
		flow.usedTime = max(flow.usedTime, s.usedTime)
		s.waiting = append(s.waiting, flow)
	}
}

func (s *Scheduler) runWorker() {
	s.mutex.Lock()
	for len(s.waiting) > 0 {
		// The job is chosen afterwards, so that none waits here behind those of a busier flow.
		s.mutex.Unlock()
		s.yielder.YieldAfter(s.timeSlice)
		if s.mutex.Lock(); len(s.waiting) > 0 {
			s.runStep(s.takeJob())
		}
	}
	s.workerCount--
	s.mutex.Unlock()
}

// runStep releases the mutex while job runs.
func (s *Scheduler) runStep(flow *Flow, job Job) {
	s.mutex.Unlock()
	start := s.runtime.Elapsed()
	isDone := job()
	duration := s.runtime.Elapsed() - start
	s.mutex.Lock()
	if flow.usedTime += duration; !isDone {
		s.insertJob(flow, 0, job)
	}
}

func (s *Scheduler) takeJob() (*Flow, Job) {
	flow := slices.MinFunc(s.waiting, func(a, b *Flow) int { return cmp.Compare(a.usedTime, b.usedTime) })
	job := flow.jobs[0]
	if flow.jobs = slices.Delete(flow.jobs, 0, 1); len(flow.jobs) == 0 {
		s.waiting = slices.DeleteFunc(s.waiting, func(other *Flow) bool { return other == flow })
	}
	s.usedTime = flow.usedTime
	flow.usedTime += minStepCost
	return flow, job
}

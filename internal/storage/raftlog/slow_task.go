package raftlog

import "slices"

// slowTask reads or writes a whole segment or its index, at the pace of background I/O, which can take minutes on a busy disk.
// It must not hold up the queue of its segmentSet: the active segment grows until that provides a spare, and is later read whole.
type slowTask struct {
	segment *segment
	// run has a task of its own, and is omitted unless the segment is live. The segment may be freed during it.
	run func() error
	// finish runs on the queue. isLive implies that run was called.
	finish func(isLive bool, err error)
}

// postSlowTask runs the tasks one at a time, so only one holds a segment in memory, or uses shrinkFileName.
func (s *segmentSet) postSlowTask(task slowTask) {
	s.queue.Post(func() {
		if s.slowTasks = append(s.slowTasks, task); len(s.slowTasks) == 1 {
			s.startSlowTask()
		}
	})
}

func (s *segmentSet) startSlowTask() {
	task := s.slowTasks[0]
	finish := func(err error) {
		task.finish(s.isLive(task.segment), err)
		if s.slowTasks = slices.Delete(s.slowTasks, 0, 1); len(s.slowTasks) > 0 {
			s.startSlowTask()
		} else if finishClose := s.finishClose; finishClose != nil {
			s.finishClose = nil
			finishClose()
		}
	}
	if !s.isLive(task.segment) {
		finish(nil)
		return
	}
	s.log.options.Runtime.Go(func() {
		err := task.run()
		s.queue.Post(func() { finish(err) })
	})
}

// isLive reports whether sealed is in use by a working log. It must run on the queue. Once it is false, it stays so.
func (s *segmentSet) isLive(sealed *segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.live, sealed) && !s.isClosed && s.log.getFailure() == nil
}

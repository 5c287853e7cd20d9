package env

import (
	"errors"
	"sync/atomic"
)

// ForEach calls work for each index in [0, count) on taskCount tasks, then
// calls done from one of them. A task stops at its first error.
func ForEach(runtime Runtime, count, taskCount int, work func(index int) error, done func(error)) {
	var nextIndex, finishedCount atomic.Int64
	errs := make([]error, max(1, min(count, taskCount)))
	for task := range errs {
		runtime.Go(func() {
			for errs[task] == nil {
				index := int(nextIndex.Add(1)) - 1
				if index >= count {
					break
				}
				errs[task] = work(index)
			}
			if int(finishedCount.Add(1)) == len(errs) {
				done(errors.Join(errs...))
			}
		})
	}
}

package eventloop

// Cork defers flushes while tasks may still add output to them. A paced round is such a task, and the wake-up of a loop a flush.
type Cork interface {
	BeginTasks(count int)
	EndTasks(count int)
	DeferFlush(flush func())
}

type noCork struct{}

func (noCork) BeginTasks(int)          {}
func (noCork) EndTasks(int)            {}
func (noCork) DeferFlush(flush func()) { flush() }

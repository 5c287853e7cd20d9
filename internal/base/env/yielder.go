package env

import (
	"os"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sync/singleflight"
)

// timeSlice is how long one class of work runs on busy cores before it yields.
const timeSlice = time.Millisecond

// Yielder gives one class of work, such as new requests or flushes, a lower priority than
// all other tasks. It is safe for concurrent use, and a nil Yielder never waits.
//
// The Go scheduler has no priorities. While every core has work, it polls the network and
// preempts a goroutine only every 10 to 20 ms, and seldom resumes one that returns from
// a system call. An overloaded shard would so delay each step of every other shard's
// requests, and its own commits. runtime.Gosched does not help, because the
// scheduler resumes the caller before it polls. See journal/admission.md.
type Yielder struct {
	mutex      sync.Mutex
	sliceStart time.Time
}

// Yield separates two steps of the work. If the time slice has ended and no core is
// idle, it waits until a core has run out of tasks and has polled the network.
func (y *Yielder) Yield() { y.YieldAfter(timeSlice) }

// YieldAfter is Yield with another time slice.
func (y *Yielder) YieldAfter(slice time.Duration) {
	if y == nil {
		return
	}
	// Concurrent callers wait here, so they resume one at a time, and share the next slice.
	y.mutex.Lock()
	defer y.mutex.Unlock()
	if time.Since(y.sliceStart) < slice {
		return
	}
	if !HasIdleCore() {
		_, _, _ = networkPolls.Do("", func() (any, error) { return nil, waitForNetworkPoll() }) // An error only skips the wait.
	}
	y.sliceStart = time.Now()
}

// HasIdleCore reports whether the process could run another goroutine now.
func HasIdleCore() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() < samples[1].Value.Uint64()
}

var (
	networkPolls singleflight.Group
	// Only the current call of networkPolls uses the pipe.
	pipeReader, pipeWriter *os.File
	writerDescriptor       uintptr
)

// waitForNetworkPoll parks on a pipe that it has just made readable, so the next poll resumes it.
func waitForNetworkPoll() (err error) {
	if pipeReader == nil {
		if pipeReader, pipeWriter, err = os.Pipe(); err != nil {
			return err
		}
		writerDescriptor = pipeWriter.Fd()
	}
	reader, _ := pipeReader.SyscallConn() // Fails only for a nil file.
	isWritten := false
	return reader.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			transferToken(syscall.SYS_READ, descriptor)
			return true
		}
		isWritten = transferToken(syscall.SYS_WRITE, writerDescriptor)
		return !isWritten
	})
}

// transferToken never blocks. An ordinary system call would wake the runtime's monitor thread.
func transferToken(trap, descriptor uintptr) (ok bool) {
	var token byte
	_, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&token)), 1)
	return errno == 0
}

// Package logsink keeps a blocked, slow or closed log output from stalling the code that logs.
//
// Lines wait in a bounded queue, from which one goroutine writes them in order.
// Those that do not fit, or that the output refuses, are dropped and counted.
package logsink

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes hold about 3,000 lines.
	maxQueuedBytes = 1 << 20
	// priorityReserveBytes more are only for PriorityWriter, so that no flood of other lines displaces its own.
	priorityReserveBytes = 1 << 20
	// lineOverheadBytes covers a queuedLine and its channel.
	lineOverheadBytes = 160
	// stallTimeout is the age of the oldest queued line at which the output counts as stalled.
	stallTimeout = time.Second
)

// Sink is an io.Writer that never blocks or fails. Each Write must be whole lines. It is safe for concurrent use.
type Sink struct {
	output       io.Writer
	reportDrops  func(lineCount uint64)
	droppedCount atomic.Uint64

	mutex sync.Mutex
	// queue starts with the line that is being written. writeQueue runs exactly while it is not empty.
	queue         []queuedLine
	queuedBytes   int
	reportedCount uint64
}

type queuedLine struct {
	text      []byte
	queueTime time.Time
	done      chan struct{}
}

// New returns a sink for output. Once output has accepted the whole queue after a drop,
// the sink calls reportDrops, which may write to it.
func New(output io.Writer, reportDrops func(lineCount uint64)) *Sink {
	return &Sink{output: output, reportDrops: reportDrops}
}

// CountDroppedLines returns how many lines the output has not received and never will.
func (s *Sink) CountDroppedLines() uint64 { return s.droppedCount.Load() }

// Write queues text, or drops it.
func (s *Sink) Write(text []byte) (int, error) {
	s.queueLine(text, maxQueuedBytes)
	return len(text), nil
}

// PriorityWriter returns the writer for lines that must precede an action or the process's exit.
// Its Write returns once the output has the line and all earlier ones, or is stalled.
func (s *Sink) PriorityWriter() io.Writer { return priorityWriter{s} }

type priorityWriter struct{ sink *Sink }

func (w priorityWriter) Write(text []byte) (int, error) {
	w.sink.queueLine(text, maxQueuedBytes+priorityReserveBytes)
	w.sink.Flush()
	return len(text), nil
}

// Flush waits until the lines that are queued now have been written, or the output is stalled.
// All calls during one stall therefore end within stallTimeout of its start.
func (s *Sink) Flush() {
	s.mutex.Lock()
	if len(s.queue) == 0 {
		s.mutex.Unlock()
		return
	}
	stallTime, done := s.queue[0].queueTime.Add(stallTimeout), s.queue[len(s.queue)-1].done
	s.mutex.Unlock()
	if timeout := time.Until(stallTime); timeout > 0 {
		select {
		case <-done:
		case <-time.After(timeout):
		}
	}
}

func (s *Sink) queueLine(text []byte, limitBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queuedBytes+len(text)+lineOverheadBytes > limitBytes {
		s.droppedCount.Add(1)
		return
	}
	s.queuedBytes += len(text) + lineOverheadBytes
	s.queue = append(s.queue, queuedLine{text: bytes.Clone(text), queueTime: time.Now(), done: make(chan struct{})})
	if len(s.queue) == 1 {
		go s.writeQueue()
	}
}

func (s *Sink) writeQueue() {
	var err error
	s.mutex.Lock()
	for len(s.queue) > 0 {
		line := s.queue[0]
		s.mutex.Unlock()
		if _, err = s.output.Write(line.text); err != nil {
			s.droppedCount.Add(1)
		}
		close(line.done)
		s.mutex.Lock()
		s.queue[0], s.queue = queuedLine{}, s.queue[1:]
		s.queuedBytes -= len(line.text) + lineOverheadBytes
	}
	var unreportedCount uint64
	if err == nil {
		unreportedCount = s.droppedCount.Load() - s.reportedCount
		s.reportedCount += unreportedCount
	}
	s.mutex.Unlock()
	if unreportedCount > 0 {
		s.reportDrops(unreportedCount)
	}
}

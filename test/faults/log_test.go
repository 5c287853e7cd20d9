package faults

import (
	"bytes"
	"regexp"
	"strconv"
	"sync"
	"testing"
)

var (
	splitEndPattern = regexp.MustCompile(`msg="split (?:cut over|aborted)".* split=(\d+)`)
	mismatchPattern = regexp.MustCompile(`msg="verification failed".*(the parent|outside the range)`)
)

// logWatcher reads the nodes' logs, which reveal a cutover sooner than polling can.
type logWatcher struct {
	t       *testing.T
	history *history

	mu        sync.Mutex
	splitEnds map[uint64]chan struct{}
}

const eventCorruption = "corrupt store detected"

// Write receives one line.
func (w *logWatcher) Write(line []byte) (int, error) {
	if match := splitEndPattern.FindSubmatch(line); match != nil {
		id, _ := strconv.ParseUint(string(match[1]), 10, 64)
		select {
		case w.getSplitEnd(id) <- struct{}{}:
		default:
		}
	}
	if mismatchPattern.Match(line) {
		w.t.Errorf("children differ from their parent: %s", line)
	}
	if bytes.Contains(line, []byte("store is corrupt")) {
		w.history.count(eventCorruption)
	}
	return len(line), nil
}

// getSplitEnd returns a channel that is ready once any replica has applied the split's commit or abort.
func (w *logWatcher) getSplitEnd(id uint64) chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.splitEnds[id] == nil {
		w.splitEnds[id] = make(chan struct{}, 1)
	}
	return w.splitEnds[id]
}

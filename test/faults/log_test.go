package faults

import (
	"bytes"
	"regexp"
	"strconv"
	"sync"
	"testing"
)

// trigger is the point of a split at which a fault is injected.
type trigger int

const (
	// afterDelay is a random time after the split has begun.
	afterDelay trigger = iota
	// atProposal races the replication of the commit entry.
	atProposal
	// atEnd is when the first replica has applied the commit or abort entry.
	atEnd
	triggerCount
)

// The history counts these log messages.
const (
	corruptionMessage = "store is corrupt"
	oldDiskMessage    = "the machine restarted or the disk is an old copy"
)

var (
	triggerPatterns = map[trigger]*regexp.Regexp{
		atProposal: regexp.MustCompile(`msg="(?:proposing the cutover|(?:split|merge) aborted)".* (?:split|merge)=(\d+)`),
		atEnd:      regexp.MustCompile(`msg="(?:split cut over|froze for a merge|(?:split|merge) aborted)".* (?:split|merge)=(\d+)`),
	}
	mismatchPattern = regexp.MustCompile(`msg="verification failed".*(the parent|outside the range)`)
)

type splitEvent struct {
	splitID uint64
	trigger trigger
}

// logWatcher reads the nodes' logs, which reveal a cutover sooner than polling can.
type logWatcher struct {
	t       *testing.T
	history *history
	// signals maps a splitEvent to its channel.
	signals sync.Map
}

// Write receives one line.
func (w *logWatcher) Write(line []byte) (int, error) {
	for trigger, pattern := range triggerPatterns {
		if match := pattern.FindSubmatch(line); match != nil {
			id, _ := strconv.ParseUint(string(match[1]), 10, 64)
			select {
			case w.getSignal(splitEvent{id, trigger}) <- struct{}{}:
			default:
			}
		}
	}
	if mismatchPattern.Match(line) {
		w.t.Errorf("children differ from their parent: %s", line)
	}
	for _, message := range []string{corruptionMessage, oldDiskMessage} {
		if bytes.Contains(line, []byte(message)) {
			w.history.count(message)
		}
	}
	return len(line), nil
}

// getSignal returns a channel that is ready once any node has logged event.
func (w *logWatcher) getSignal(event splitEvent) chan struct{} {
	signal, _ := w.signals.LoadOrStore(event, make(chan struct{}, 1))
	return signal.(chan struct{})
}

package storage

import (
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

// cutTurnTimeout is how long one split's cut can keep the next waiting. A cut that
// takes longer waits for its disk, or hangs, and does not need the cores.
const cutTurnTimeout = time.Second

// cutLimiter gives a node's splits their turns to cut, one at a time and in order. A cut makes
// hundreds of system calls for each child, and requests yield to all of that on busy cores.
type cutLimiter struct {
	runtime env.Runtime

	mu sync.Mutex
	// turns holds the current turn, and then those that wait.
	turns []*cutTurn
}

type cutTurn struct{ start func() }

// RunCut must be called on the store's I/O queue. It runs cut there, at once or after the
// earlier cuts of the node's other stores. The queue serves its other tasks meanwhile.
func (s *Store) RunCut(cut func()) {
	limiter, turn := &s.engine.cuts, &cutTurn{}
	run := func() {
		cut()
		limiter.endTurn(turn)
	}
	if turn.start = func() { s.PostIO(run) }; limiter.addTurn(turn) {
		run()
	}
}

// addTurn reports whether turn begins at once. Otherwise a later task calls its start.
func (l *cutLimiter) addTurn(turn *cutTurn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.turns = append(l.turns, turn); len(l.turns) == 2 {
		l.scheduleTimeout(l.turns[0])
	}
	return len(l.turns) == 1
}

func (l *cutLimiter) scheduleTimeout(turn *cutTurn) {
	l.runtime.After(cutTurnTimeout, func() { l.endTurn(turn) })
}

// endTurn does nothing unless turn is the current one.
func (l *cutLimiter) endTurn(turn *cutTurn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.turns) == 0 || l.turns[0] != turn {
		return
	}
	if l.turns[0], l.turns = nil, l.turns[1:]; len(l.turns) > 0 {
		l.runtime.Go(l.turns[0].start)
	}
	if len(l.turns) > 1 {
		l.scheduleTimeout(l.turns[0])
	}
}

package split

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/storage"
)

const activationRetryDelay = 250 * time.Millisecond

// StateEncoder returns a child's state at the cutover. It runs after the pause.
type StateEncoder func() []byte

// Activate freezes the parent at its last applied mark and passes the
// children's stores to done. It must be called once, by the parent's writer.
// states[i] encodes the state of child i. A nil element yields a nil store.
// Discard deletes all else that was staged.
//
// In StageReady it does no I/O and calls done before it returns. Otherwise it
// cuts the parent's files anew by link, and retries until that succeeds or the
// staging is closed. The parent reports damage to its own files through its hooks.
func (s *Staging) Activate(states []StateEncoder, done func(children []*storage.Store, err error)) {
	// Under the lock, no failed replay can let a table leave the parent's
	// memory between the check and Freeze.
	s.mu.Lock()
	s.activating = true
	handover := s.options.Parent.Freeze(len(states))
	isReady := s.progress.Stage == StageReady && !s.ended &&
		!slices.ContainsFunc(s.children, func(child *storage.Store) bool { return !handover.CanComplete(child) })
	if !isReady {
		s.options.Parent.PostIO(func() { s.activateByLink(handover, states, done) })
		s.mu.Unlock()
		return
	}
	children := s.handOver(handover, states)
	s.options.Parent.PostIO(func() { s.releaseChildren(states) })
	s.mu.Unlock()
	done(children, nil)
}

func (s *Staging) handOver(handover *storage.Handover, states []StateEncoder) []*storage.Store {
	children := make([]*storage.Store, len(states))
	for index, state := range states {
		if state != nil {
			children[index] = s.children[index]
			children[index].Inherit(handover, s.options.Children[index].Range.Spans(), state)
		}
	}
	return children
}

// releaseChildren stops the staging, and leaves the activated children to their
// replicas. It deletes nothing: syncing a directory now would slow the log's
// syncs, for which the children's first writes wait.
func (s *Staging) releaseChildren(states []StateEncoder) {
	s.released = make([]bool, len(states))
	for index, state := range states {
		if state != nil {
			s.released[index], s.children[index] = true, nil
		}
	}
	s.stop()
}

func (s *Staging) activateByLink(handover *storage.Handover, states []StateEncoder, done func([]*storage.Store, error)) {
	s.mu.Lock()
	ended := s.ended
	s.mu.Unlock()
	if ended {
		done(nil, storage.ErrClosed)
		return
	}
	s.stop()
	err := s.removeFiles()
	if err == nil {
		err = s.linkChildren(func(index int) bool { return states[index] != nil })
	}
	s.options.Parent.RecordCutResult(err)
	if err == nil {
		children := s.handOver(handover, states)
		s.releaseChildren(states)
		done(children, nil)
		return
	}
	s.stopAndRemove()
	s.options.Logger.Warn("cutting the frozen parent failed", "retry_delay", activationRetryDelay, "error", err)
	s.options.Runtime.After(activationRetryDelay, func() {
		s.options.Parent.PostIO(func() { s.activateByLink(handover, states, done) })
	})
}

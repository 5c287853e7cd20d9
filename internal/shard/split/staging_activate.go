package split

import (
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/storage"
)

const activationRetryDelay = 250 * time.Millisecond

// StateEncoder returns a child's state at the cutover. It runs after the pause.
type StateEncoder func() []byte

// ActivationCallback takes the stores that have become ready. Unless isLast, a later call brings others.
type ActivationCallback func(children []*storage.Store, isLast bool, err error)

// Activate freezes the parent at its last applied mark and passes the
// children's stores to done. It must be called once, by the parent's writer.
// states[i] encodes the state of child i. A nil element yields a nil store.
// Discard deletes all else that was staged.
//
// In StageReady it does no I/O and calls done before it returns. Otherwise it
// cuts the parent's files anew by link, and calls done as children succeed. It retries a child
// until it succeeds, is abandoned or the staging is closed. The parent reports damage to its own files through its hooks.
func (s *Staging) Activate(states []StateEncoder, done ActivationCallback) {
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
	done(children, true, nil)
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
	for index, state := range states {
		if state != nil {
			s.released[index], s.children[index] = true, nil
		}
	}
	s.stop()
}

func (s *Staging) activateByLink(handover *storage.Handover, states []StateEncoder, done ActivationCallback) {
	s.mu.Lock()
	ended := s.ended
	s.mu.Unlock()
	if ended {
		done(nil, true, storage.ErrClosed)
		return
	}
	s.stop()
	// One element for each child, as in states.
	remaining, linked := slices.Clone(states), make([]StateEncoder, len(states))
	for index, child := range s.options.Children {
		if child.IsAbandoned != nil && child.IsAbandoned() {
			remaining[index] = nil
		}
	}
	err := s.relinkChildren(remaining)
	for index, child := range s.children {
		if child != nil {
			linked[index], remaining[index] = remaining[index], nil
		}
	}
	isSet := func(state StateEncoder) bool { return state != nil }
	if !slices.ContainsFunc(remaining, isSet) {
		err = nil // Discard deletes what is left.
	}
	s.options.Parent.RecordCutResult(err)
	children := s.handOver(handover, linked)
	s.releaseChildren(linked)
	if err == nil || slices.ContainsFunc(linked, isSet) {
		done(children, err == nil, nil)
	}
	if err != nil {
		s.stopAndRemove()
		s.options.Logger.Warn("cutting the frozen parent failed", "retry_delay", activationRetryDelay, "error", err)
		s.options.Runtime.After(activationRetryDelay, func() {
			s.options.Parent.PostIO(func() { s.activateByLink(handover, remaining, done) })
		})
	}
}

// relinkChildren replaces what was staged with a cut for each child that has a state. One child's error stops no other.
func (s *Staging) relinkChildren(states []StateEncoder) error {
	s.children = make([]*storage.Store, len(states))
	if err := s.removeDurably(s.makePath(manifestName)); err != nil {
		return err
	}
	scratchErr := s.removeDurably(s.options.Directory)
	return cmp.Or(s.options.Parent.RunLinkCuts(func(cut storage.LinkCut) error {
		return s.runForEachChild(func(index int, child Child) (err error) {
			if err = s.removeChild(index, child); err == nil && states[index] != nil {
				s.children[index], err = cut(child.Directory, child.Range.Spans())
			}
			return err
		})
	}), scratchErr)
}

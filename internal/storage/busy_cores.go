package storage

import "time"

// A split or a move relieves a node only if the new store does not spend the cores that were gained.
// So its optional work waits while requests keep them busy. See journal/surge-timeline.md.
const (
	// maxReliefDuration bounds the wait of compactions, because the load may be permanent.
	maxReliefDuration = time.Minute
	busyCheckInterval = 500 * time.Millisecond
)

// SetCoresBusy reports whether the node's cores lack the headroom for a new store's optional work.
func (e *Engine) SetCoresBusy(areBusy bool) { e.areCoresBusy.Store(areBusy) }

// runAfterBusyCores runs task after minDelay, or if the cores are busy then, once they are not, or after about maxDelay.
func (e *Engine) runAfterBusyCores(minDelay, maxDelay time.Duration, task func()) {
	e.options.Runtime.After(minDelay, func() {
		if e.areCoresBusy.Load() && minDelay < maxDelay {
			e.runAfterBusyCores(busyCheckInterval, maxDelay-minDelay, task)
		} else {
			task()
		}
	})
}

// defersGarbageSampling holds for the first maxReliefDuration of busy cores, unless the disk is short of space.
func (s *Store) defersGarbageSampling() bool {
	now := s.engine.options.Runtime.Elapsed()
	if !s.engine.areCoresBusy.Load() {
		s.garbage.deferralEnd = 0
	} else if s.garbage.deferralEnd == 0 {
		s.garbage.deferralEnd = now + maxReliefDuration
	}
	return now < s.garbage.deferralEnd && !s.db.Compactions.IsDiskShort()
}

package raftlog

import (
	"errors"
	"syscall"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
)

// noSpaceRetry repeats a step of queue, with back-off, while the disk is full.
// Only tasks of queue use it.
type noSpaceRetry struct {
	log         *Log
	queue       *env.Queue
	delay       time.Duration
	cancelTimer func() // nil unless a retry is due
}

// handleError schedules step if err reports a full disk, and else fails the log.
func (r *noSpaceRetry) handleError(err error, step func()) {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		r.log.fail(err)
		return
	}
	if r.delay == 0 {
		r.log.options.Logger.Warn("raft log is waiting for disk space", "error", err)
	}
	r.delay = min(max(2*r.delay, minRetryDelay), maxRetryDelay)
	r.cancelTimer = r.log.options.Runtime.After(r.delay, func() {
		r.queue.Post(func() {
			if r.isWaiting() {
				r.cancelTimer = nil
				step()
			}
		})
	})
}

func (r *noSpaceRetry) isWaiting() bool { return r.cancelTimer != nil }

func (r *noSpaceRetry) reset() { r.delay = 0 }

func (r *noSpaceRetry) cancel() {
	if r.isWaiting() {
		r.cancelTimer()
		r.cancelTimer = nil
	}
}

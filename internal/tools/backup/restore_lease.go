package backup

import (
	"context"
	"errors"
	"time"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// Idempotency results have no mark. A load of one that applied after the restore could replace a newer result,
// so the marker bounds the timeout of these loads, and the next run waits for that.

const (
	// maxLoadTimeout suits large requests, which can queue behind a disk.
	maxLoadTimeout = time.Minute
	// cancelGracePeriod lets a load in flight return its results after an interruption.
	cancelGracePeriod = 3 * time.Second
)

// waitUntil is replaced in tests.
var waitUntil = func(ctx context.Context, instant time.Time) error {
	select {
	case <-time.After(time.Until(instant)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForEarlierLoads returns once no load that began before the call, with loadTimeout, can apply.
func waitForEarlierLoads(ctx context.Context, loadTimeout time.Duration) error {
	return waitUntil(ctx, time.Now().Add(loadTimeout+client.SettleDelay))
}

// withCancelGracePeriod returns a context that ends cancelGracePeriod after ctx.
func withCancelGracePeriod(ctx context.Context) (context.Context, context.CancelFunc) {
	graceContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(cancelGracePeriod, cancel) })
	return graceContext, func() {
		stop()
		cancel()
	}
}

// repeatUnderLease calls send until it succeeds, while its failures are due to overload or to the
// timeout. After an unknown outcome has settled, it calls resolve first.
func repeatUnderLease(ctx context.Context, lease *restoreMarker, send, resolve func(context.Context) error) error {
	graceContext, cancel := withCancelGracePeriod(ctx)
	defer cancel()
	return adminclient.Poll(ctx, func() (bool, error) {
		if err := ctx.Err(); err != nil {
			return true, err
		}
		// The deadline is fixed before the check, so it also holds if the process is suspended after the check.
		timeout := lease.getLoadTimeout()
		attemptContext, cancel := context.WithTimeout(graceContext, timeout)
		defer cancel()
		err := lease.checkOwnership(attemptContext)
		if err == nil {
			err = send(attemptContext)
		}
		unknown, isUnknown := errors.AsType[*client.UnknownError](err)
		isTimeoutShort := timeout < maxLoadTimeout
		isRepeatable := isUnknown || isRejected(err, client.ReasonOverloaded) ||
			isTimeoutShort && isRejected(err, client.ReasonUnavailable, client.ReasonDeadlinePassed)
		if !isRepeatable || ctx.Err() != nil {
			return true, err
		}
		if isUnknown && (waitUntil(ctx, unknown.SettledAt) != nil || resolve(ctx) != nil) {
			return true, err
		}
		if isTimeoutShort {
			return false, lease.extendLoadTimeout(ctx)
		}
		return false, nil
	})
}

package cli

import (
	"context"
	"time"
)

// blockedIOTimeout lets an interrupted command still print its result to a slow reader.
const blockedIOTimeout = time.Second

// callUnlessInterrupted abandons call, which may block on a terminal or a pipe, once ctx has ended and blockedIOTimeout has passed.
func callUnlessInterrupted[T any](ctx context.Context, call func() (T, error)) (zero T, _ error) {
	var result T
	errs := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		errs <- err
	}()
	select {
	case err := <-errs:
		return result, err
	case <-ctx.Done():
	}
	select {
	case err := <-errs:
		return result, err
	case <-time.After(blockedIOTimeout):
		return zero, ctx.Err()
	}
}

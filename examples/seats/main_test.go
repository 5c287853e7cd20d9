package main

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
)

func TestSettleWriteRepeatsUnknownWriteUntilItAppliesOrConflicts(t *testing.T) {
	unknown, rejected, conflict := &client.UnknownError{}, &client.RejectedError{}, &client.ConflictError{}
	for name, test := range map[string]struct {
		outcomes []error // The last one repeats.
		expected error
	}{
		"applied":             {[]error{nil, conflict}, nil},
		"rejected":            {[]error{rejected, nil}, rejected},
		"applied on retry":    {[]error{unknown, rejected, unknown, nil}, nil},
		"conflicted on retry": {[]error{unknown, conflict, nil}, conflict},
		"never settled":       {[]error{unknown, rejected}, unknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			callCount := 0
			_, err := settleWrite(t.Context(), func(context.Context) (client.Result, error) {
				callCount++
				return client.Result{}, test.outcomes[min(callCount, len(test.outcomes))-1]
			})
			require.Equal(t, test.expected, err, name)
		})
	}
}

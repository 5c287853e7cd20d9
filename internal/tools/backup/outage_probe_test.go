package backup

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
)

// lateStore ends each read at its deadline, the first overloadCount as overloaded.
type lateStore struct {
	Store
	overloadCount int
}

func (s *lateStore) BatchGet(ctx context.Context, _ ...string) ([]client.Record, error) {
	<-ctx.Done()
	if s.overloadCount--; s.overloadCount >= 0 {
		return nil, &client.RejectedError{Reason: client.ReasonOverloaded}
	}
	return nil, ctx.Err()
}

func TestOneLateRejectionHidesNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for overloadCount, expected := range []bool{true, true, false} {
			isUnserved, err := probeOutage(t.Context(), &lateStore{overloadCount: overloadCount}, "key")
			require.NoError(t, err)
			require.Equal(t, expected, isUnserved, "%d rejections", overloadCount)
		}
	})
}

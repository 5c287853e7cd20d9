package bootstrap

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestNodeThatHasBeenAloneChecksItsAddressEverySecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		lastAttempt := time.Now()
		(&Service{}).CheckAddress(ctx, func() []*pb.Node {
			require.LessOrEqual(t, time.Since(lastAttempt), time.Second)
			lastAttempt = time.Now()
			return nil
		}, nil)
		require.LessOrEqual(t, time.Since(lastAttempt), time.Second)
	})
}

package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestResponseWaitsBrieflyForTheRestOfItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestWindow()
		countDue := func() int {
			responses, _, err := w.takeResponses(nil)
			require.NoError(t, err)
			return len(responses)
		}
		batch := w.admit([]*pb.Request{{}, {}, {}}, 0)
		batch.Respond(&pb.Response{})
		require.Zero(t, countDue())
		time.Sleep(maxResponseDelay + 1)
		require.Equal(t, 1, countDue())
		batch.Respond(&pb.Response{})
		batch.Respond(&pb.Response{})
		require.Equal(t, 2, countDue())
	})
}

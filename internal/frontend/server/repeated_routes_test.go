package server

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestBatchRepeatsRoutesOnlyInFailuresAndPages(t *testing.T) {
	w, routes := newWindow(nil, nil, func() {}), []*pb.Route{{Shard: &pb.Shard{Id: 3}}, {Shard: &pb.Shard{Id: 4}}}
	for range 2 {
		var routeCounts []int
		for _, response := range []*pb.Response{
			{Version: 1, Routes: routes},
			{Version: 2, Routes: routes[1:]},
			{Version: 3, Routes: []*pb.Route{{Shard: &pb.Shard{Id: 4}, Term: 2}}},
			{Failure: &pb.Failure{}, Routes: routes},
			{Routes: routes},
		} {
			w.removeRepeatedRoutes(response)
			routeCounts = append(routeCounts, len(response.Routes))
		}
		require.Equal(t, []int{2, 0, 1, 2, 2}, routeCounts)
		_, err := w.takeResponses(&responseBatch{})
		require.NoError(t, err)
	}
}

func TestFirstOfConcurrentResponsesKeepsItsRoutes(t *testing.T) {
	// Measuring this many routes takes long enough for another response to overtake.
	routes := slices.Repeat([]*pb.Route{{Shard: &pb.Shard{Id: 3}}}, 50_000)
	for range 30 {
		w := newTestWindow()
		const responseCount = 4
		batch := &admittedBatch{window: w, pendingCount: responseCount + 1}
		var responders sync.WaitGroup
		for range responseCount {
			responders.Go(func() { batch.Respond(&pb.Response{Version: 1, LoadedCount: 1, Routes: routes}) })
		}
		responders.Wait()
		require.NotEmpty(t, w.queue[0].response.Routes)
	}
}

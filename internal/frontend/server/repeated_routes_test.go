package server

import (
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

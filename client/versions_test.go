package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

func TestVisitReachesShardThatMergesIntoVisitedOne(t *testing.T) {
	c := &Client{routes: routing.NewTable()}
	c.routes.Update(&pb.Route{Shard: &pb.Shard{Id: 2, End: []byte("m"), Generation: 1}})
	var rounds [][]string
	require.NoError(t, c.visitShardStarts(func(starts []string) error {
		rounds = append(rounds, starts)
		c.routes.Update(&pb.Route{Shard: &pb.Shard{Id: 4, Generation: 2}})
		return nil
	}))
	require.Equal(t, [][]string{{"\x00"}, {"\x00"}}, rounds)
}

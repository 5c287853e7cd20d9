package kv

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestEvaluatorDoesNotRetainALargeWrite(t *testing.T) {
	s, value := newTestShard(t), make([]byte, pb.MaxValueBytes)
	reference := weak.Make(&value[0])
	s.execute(&pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte("key"), Value: value}}})
	s.evaluator.Release(1)
	runtime.GC()
	require.Nil(t, reference.Value())
	require.Less(t, cap(s.evaluator.entry.effects), pb.MaxValueBytes)
}

func TestOverlayShrinksAfterALargeLoad(t *testing.T) {
	o := newOverlay()
	for index := range 20_000 {
		o.put(1, hashKey(fmt.Append(nil, index)), record{})
	}
	o.put(2, hashKey([]byte("pending")), record{})
	o.release(1)
	require.Less(t, len(o.ring), 5000)
	require.True(t, o.has([]byte("pending")))
}

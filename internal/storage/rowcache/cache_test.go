package rowcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// A hit must return the value at the reader's generation, under any order of
// fills by current and stale readers, flushes and evictions.
func TestHitsMatchTheirGeneration(t *testing.T) {
	const keyCount = 400
	type files struct {
		generation Generation
		values     [keyCount][]byte
	}
	random := rand.New(rand.NewPCG(1, 1))
	cache := New(4 * chunkBytes)
	namespace := cache.NewNamespace()
	var gate Gate
	history := []files{{generation: cache.NewGeneration()}}
	read := func() {
		f, index := &history[max(0, len(history)-1-random.IntN(3))], random.IntN(keyCount)
		key := fmt.Append(nil, index)
		if value, found := cache.Get(namespace, f.generation, key); found {
			require.Equal(t, string(f.values[index]), string(value))
		} else {
			cache.Fill(&gate, namespace, f.generation, key, f.values[index])
		}
	}
	for round := range 500 {
		gate.Open(history[round].generation)
		for range 300 {
			read()
		}
		gate.Close()
		next := history[round]
		next.generation = cache.NewGeneration()
		for range 20 {
			index := random.IntN(keyCount)
			length := []int{0, 10, 300, 300, 1000, maxEntryBytes}[random.IntN(6)]
			next.values[index] = append([]byte(nil), bytes.Repeat([]byte{byte(round)}, length)...)
			cache.Refresh(namespace, next.generation, fmt.Append(nil, index), next.values[index])
			for range 10 {
				read()
			}
		}
		history = append(history, next)
	}
	stats := cache.Stats()
	require.Greater(t, stats.HitCount, stats.MissCount/2)
	require.EqualValues(t, 4*chunkBytes, stats.Bytes)
}

func TestHotKeySurvivesEvictionAndNamespacesAreSeparate(t *testing.T) {
	cache := New(16 * chunkBytes)
	namespace, generation := cache.NewNamespace(), cache.NewGeneration()
	var gate Gate
	gate.Open(generation)
	fillTwice := func(key, value []byte) {
		require.Nil(t, cache.Fill(&gate, namespace, generation, key, value))
		require.Equal(t, value, cache.Fill(&gate, namespace, generation, key, value))
	}
	fillTwice([]byte("hot"), []byte("value"))
	for index := range 1000 {
		fillTwice(fmt.Append(nil, index), make([]byte, 4000))
		value, _ := cache.Get(namespace, generation, []byte("hot"))
		require.Equal(t, "value", string(value))
	}
	_, found := cache.Get(namespace, generation, []byte("0"))
	require.False(t, found)
	_, found = cache.Get(cache.NewNamespace(), generation, []byte("hot"))
	require.False(t, found)
}

func TestRefreshAdmitsOnlyKeysThatWereRead(t *testing.T) {
	cache := New(16 * chunkBytes)
	namespace, generation := cache.NewNamespace(), cache.NewGeneration()
	var gate Gate
	gate.Open(generation)
	cache.Fill(&gate, namespace, generation, []byte("read"), []byte("old"))
	require.Zero(t, cache.Stats().Bytes)
	gate.Close()
	generation = cache.NewGeneration()
	cache.Refresh(namespace, generation, []byte("read"), []byte("new"))
	cache.Refresh(namespace, generation, []byte("unread"), []byte("new"))
	value, _ := cache.Get(namespace, generation, []byte("read"))
	require.Equal(t, "new", string(value))
	_, found := cache.Get(namespace, generation, []byte("unread"))
	require.False(t, found)
}

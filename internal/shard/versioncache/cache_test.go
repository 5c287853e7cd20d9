package versioncache

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func getHeader(n *Namespace, number int) (Header, bool) {
	key := n.PrepareKey(fmt.Append(nil, number))
	return key.Get()
}

func putHeader(n *Namespace, number int, header Header) {
	n.Put([]Effect{{n.PrepareKey(fmt.Append(nil, number)), header}})
}

func TestHitIsTheLastPutOfItsNamespace(t *testing.T) {
	const maxBytes, stepCount = 128 << 10, 20_000
	var tasks sync.WaitGroup
	cache := New(maxBytes, func(task func()) { task() })
	for seed := range uint64(4) {
		namespace := cache.NewNamespace()
		tasks.Go(func() {
			random, expected, hitCount := rand.New(rand.NewPCG(seed, 0)), map[int]Header{}, 0
			for range stepCount {
				number := random.IntN(1 + random.IntN(2000))
				if header, found := getHeader(namespace, number); found {
					last, wasPut := expected[number]
					assert.True(t, wasPut && header == last)
					hitCount++
				}
				expected[number] = Header{ids.Version(random.Uint64()), ids.Timestamp(random.Int64())}
				putHeader(namespace, number, expected[number])
			}
			assert.Greater(t, hitCount, stepCount/4)
		})
	}
	tasks.Wait()
	require.EqualValues(t, 128, unsafe.Sizeof(bucket{}))
	require.Len(t, cache.table.Load().buckets, maxBytes/128)
}

func TestNewKeysDoNotDisplaceRewrittenOne(t *testing.T) {
	namespace := New(0, nil).NewNamespace()
	putHeader(namespace, 0, Header{Version: 1})
	for number := range 1000 {
		putHeader(namespace, number, Header{Version: 2})
	}
	header, _ := getHeader(namespace, 0)
	require.EqualValues(t, 2, header.Version)
}

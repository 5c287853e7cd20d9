package recordsort

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const maxSampleKeyCount = 64

// keySample holds the keys with the lowest hashes, by ascending hash. So it is uniform, and depends only on the set of keys.
type keySample []sampledKey

type sampledKey struct {
	hash uint64
	key  []byte
}

func (s *keySample) addKey(key []byte) {
	hash := xxhash.Sum64(key)
	if len(*s) == maxSampleKeyCount && hash >= (*s)[maxSampleKeyCount-1].hash {
		return
	}
	index, isFound := slices.BinarySearchFunc(*s, hash, func(sampled sampledKey, hash uint64) int { return cmp.Compare(sampled.hash, hash) })
	if !isFound {
		*s = slices.Insert((*s)[:min(len(*s), maxSampleKeyCount-1)], index, sampledKey{hash, bytes.Clone(key)})
	}
}

// ListSampleKeys returns up to 64 pseudorandom keys, which are the same for each Input with the same keys.
func (in *Input) ListSampleKeys() (sampleKeys [][]byte) {
	for _, sampled := range in.sample {
		sampleKeys = append(sampleKeys, sampled.key)
	}
	return sampleKeys
}

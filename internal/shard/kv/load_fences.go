package kv

import (
	"bytes"
	"sort"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// maxFencedPrefixCount bounds the memory of loadFences, and the time of a test. One certificate has far fewer prefixes.
const maxFencedPrefixCount = 4096

// loadFences has the versions of a shard's last probes. A probe voids the loads that were sent before it.
type loadFences struct {
	// shardVersion applies to all keys. A new leader assumes that the last write was a probe.
	shardVersion ids.Version
	byPrefix     map[string]ids.Version
}

func (f *loadFences) addProbe(probe *pb.LoadRequest, version ids.Version) {
	if len(probe.FencedPrefixes) == 0 || len(f.byPrefix)+len(probe.FencedPrefixes) > maxFencedPrefixCount {
		*f = loadFences{shardVersion: version}
		return
	}
	if f.byPrefix == nil {
		f.byPrefix = map[string]ids.Version{}
	}
	for _, prefix := range probe.FencedPrefixes {
		f.byPrefix[string(prefix[:min(len(prefix), pb.MaxKeyBytes)])] = version
	}
}

// isFenced reports whether a probe may have followed the response that told the sender of records reportedVersion.
func (f *loadFences) isFenced(records []*pb.Record, reportedVersion ids.Version) bool {
	for prefix, version := range f.byPrefix {
		if version > reportedVersion && hasKeyWithPrefix(records, []byte(prefix)) {
			return true
		}
	}
	return f.shardVersion > reportedVersion
}

func hasKeyWithPrefix(ascending []*pb.Record, prefix []byte) bool {
	index := sort.Search(len(ascending), func(index int) bool { return bytes.Compare(ascending[index].Key, prefix) >= 0 })
	return index < len(ascending) && bytes.HasPrefix(ascending[index].Key, prefix)
}

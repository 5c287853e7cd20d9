package splitkeys

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"unsafe"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// The load moves through the keys where sequenceLength adjacent partitions were
// all sampled within one sequenceDivisor-th of the samples. Under a steady load,
// the chance of that is below 1 in 100,000 at each partition.
const (
	sequenceLength  = 12
	sequenceDivisor = 4
)

// unit is load that no split divides: one partition, or sequential keys.
type unit struct {
	// first and last are the lowest and the highest sampled partition.
	first, last []byte
	share       float64
	// oldest and newest are the positions of its samples, in order of time.
	oldest, newest int
	isSequential   bool
	isDescending   bool
}

// getEnd returns the first partition boundary after u's sampled partitions.
func (u unit) getEnd() []byte {
	if bytes.HasSuffix(u.last, []byte{keys.PartitionSeparator}) {
		return keys.PrefixEnd(u.last)
	}
	return keys.Successor(u.last)
}

// IsIdle reports whether there are too few samples to say how the load is distributed.
func (s Samples) IsIdle() bool { return len(s.list) < minSampleCount }

func (s Samples) getTotalWeight() (weight float64) {
	for _, next := range s.list {
		weight += next.weight
	}
	return weight
}

func (s sample) getKey() []byte       { return s.key }
func (s sample) getPartition() []byte { return s.partition }

// listPartitions returns a unit for each partition, in order of first appearance.
func (s Samples) listPartitions() (partitions []unit) {
	totalWeight, indexes := s.getTotalWeight(), make(map[string]int, len(s.list))
	for position, next := range s.list {
		index, isKnown := indexes[string(next.partition)]
		if !isKnown {
			index = len(partitions)
			indexes[string(next.partition)] = index
			partitions = append(partitions, unit{first: next.partition, last: next.partition, oldest: position})
		}
		partitions[index].share += next.weight / totalWeight
		partitions[index].newest = position
	}
	return partitions
}

// listUnits returns the units in key order.
func (s Samples) listUnits() (units []unit) {
	partitions := s.listPartitions()
	slices.SortFunc(partitions, func(a, b unit) int { return bytes.Compare(a.first, b.first) })
	sequenceEnd, sequenceStartTime := 0, 0
	for index, next := range partitions {
		if index < sequenceEnd {
			merged := &units[len(units)-1]
			merged.last, merged.share = next.last, merged.share+next.share
			merged.isSequential, merged.isDescending = true, next.newest < sequenceStartTime
		} else {
			units, sequenceStartTime = append(units, next), next.newest
		}
		if window := partitions[index:]; len(window) >= sequenceLength && s.isSimultaneous(window[:sequenceLength]) {
			sequenceEnd = index + sequenceLength
		}
	}
	return units
}

func (s Samples) isSimultaneous(partitions []unit) bool {
	oldest, newest := len(s.list), 0
	for _, next := range partitions {
		oldest, newest = min(oldest, next.oldest), max(newest, next.newest)
	}
	return (newest-oldest)*sequenceDivisor < len(s.list)
}

// ListHotSpots returns up to limit of the busiest partitions, and of the keys that stand out, busiest first.
// It runs for every load window, and so reads only the newest samples.
func (s Samples) ListHotSpots(limit int) (partitions []*pb.HotPartition, hotKeys []*pb.HotKey) {
	const maxSampleCount, minKeySampleCount = 512, 4
	if s.IsIdle() {
		return nil, nil
	}
	s.list = s.list[max(len(s.list)-maxSampleCount, 0):]
	for _, hot := range s.selectHottest(sample.getPartition, limit) {
		partitions = append(partitions, &pb.HotPartition{Partition: hot.first, Share: hot.share})
	}
	for _, hot := range s.selectHottest(sample.getKey, limit) {
		if hot.share*float64(len(s.list)) >= minKeySampleCount {
			hotKeys = append(hotKeys, &pb.HotKey{Key: hot.first, Share: hot.share})
		}
	}
	return partitions, hotKeys
}

// selectHottest returns up to limit results of getGroup with their shares, busiest first.
func (s Samples) selectHottest(getGroup func(sample) []byte, limit int) (hottest []unit) {
	totalWeight, weights := s.getTotalWeight(), make(map[string]float64, len(s.list))
	for _, next := range s.list {
		group := getGroup(next)
		weights[unsafe.String(unsafe.SliceData(group), len(group))] += next.weight // A sample's key never changes.
	}
	for _, next := range s.list {
		group := getGroup(next)
		share := weights[string(group)] / totalWeight
		if index := sort.Search(len(hottest), func(index int) bool { return hottest[index].share < share }); share > 0 && index < limit {
			hottest = slices.Insert(hottest[:min(len(hottest), limit-1)], index, unit{first: group, share: share})
			delete(weights, string(group))
		}
	}
	return hottest
}

// GetShares returns the fraction of the load in each of the ranges that the
// ascending splitKeys divide, or nil if s is idle.
func (s Samples) GetShares(splitKeys [][]byte) []float64 {
	if s.IsIdle() {
		return nil
	}
	shares, totalWeight := make([]float64, len(splitKeys)+1), s.getTotalWeight()
	for _, next := range s.list {
		index := sort.Search(len(splitKeys), func(index int) bool { return bytes.Compare(splitKeys[index], next.partition) > 0 })
		shares[index] += next.weight / totalWeight
	}
	return shares
}

func compareShares(a, b unit) int { return cmp.Compare(a.share, b.share) }

func sumShares(units []unit) (share float64) {
	for _, next := range units {
		share += next.share
	}
	return share
}

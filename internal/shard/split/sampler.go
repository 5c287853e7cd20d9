package split

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	sampleCapacity   = 1024
	samplesPerSecond = 512
	sampleLifetime   = 10 * time.Second
	// minSampleCount is the fewest samples from which a key is chosen.
	minSampleCount = 32
	// minChildShare is the least load that a split must take off the busier child.
	minChildShare = 0.1
)

// ErrIdle means that the shard has had too few requests to choose a key by load.
var ErrIdle = errors.New("too few recent requests to choose a split key")

// Sampler keeps a uniform sample of the partitions of recent requests. It is
// not safe for concurrent use.
type Sampler struct {
	random  rand.Source
	samples []sample // oldest first
	stride  uint64
	skip    uint64
}

type sample struct {
	partition []byte
	elapsed   time.Duration
}

// NewSampler returns an empty Sampler.
func NewSampler(random rand.Source) *Sampler { return &Sampler{random: random, stride: 1} }

// Observe counts one request for key at the monotonic time elapsed.
func (s *Sampler) Observe(key []byte, elapsed time.Duration) {
	if s.skip > 0 {
		s.skip--
		return
	}
	// A random gap cannot fall into step with a periodic workload.
	s.skip = s.random.Uint64() % (2*s.stride - 1)
	if len(s.samples) == sampleCapacity {
		s.samples = s.samples[1:]
	}
	s.samples = append(s.samples, sample{bytes.Clone(keys.Partition(key)), elapsed})
}

// Adjust sets the sampling rate for the given load and drops old samples.
func (s *Sampler) Adjust(requestsPerSecond float64, elapsed time.Duration) {
	s.stride = max(uint64(requestsPerSecond/samplesPerSecond), 1)
	s.skip = min(s.skip, 2*s.stride)
	for len(s.samples) > 0 && elapsed-s.samples[0].elapsed > sampleLifetime {
		s.samples = s.samples[1:]
	}
}

// listPartitions returns each sampled partition with its share, in key order.
func (s *Sampler) listPartitions() []*pb.HotPartition {
	sorted := slices.SortedFunc(slices.Values(s.samples), func(a, b sample) int {
		return bytes.Compare(a.partition, b.partition)
	})
	var partitions []*pb.HotPartition
	for index, sample := range sorted {
		if index == 0 || !bytes.Equal(sample.partition, sorted[index-1].partition) {
			partitions = append(partitions, &pb.HotPartition{Partition: sample.partition})
		}
		partitions[len(partitions)-1].Share += 1 / float64(len(sorted))
	}
	return partitions
}

// ListHotPartitions returns up to limit of the busiest partitions, busiest first.
func (s *Sampler) ListHotPartitions(limit int) []*pb.HotPartition {
	if len(s.samples) < minSampleCount {
		return nil
	}
	partitions := s.listPartitions()
	slices.SortStableFunc(partitions, func(a, b *pb.HotPartition) int { return cmp.Compare(b.Share, a.Share) })
	return slices.Clone(partitions[:min(limit, len(partitions))])
}

// ChooseKey returns the partition boundary that best halves recent load, or an
// error that says why no key helps.
func (s *Sampler) ChooseKey() ([]byte, error) {
	if len(s.samples) < minSampleCount {
		return nil, ErrIdle
	}
	var best []byte
	var bestShare, leftShare float64
	for _, partition := range s.listPartitions() {
		if smallerShare := min(leftShare, 1-leftShare); smallerShare > bestShare {
			best, bestShare = partition.Partition, smallerShare
		}
		leftShare += partition.Share
	}
	if bestShare < minChildShare {
		hottest := s.ListHotPartitions(1)[0]
		return nil, fmt.Errorf("no split key helps: partition %q takes %.0f%% of requests, and a split never divides a partition",
			hottest.Partition, 100*hottest.Share)
	}
	return best, nil
}

// GetLeftShare returns the fraction of recent requests before key, if there are enough.
func (s *Sampler) GetLeftShare(key []byte) (share float64, ok bool) {
	if len(s.samples) < minSampleCount {
		return 0, false
	}
	return getLeftShare(s.samples, key), true
}

// CheckStable returns an error if the newest requests fall on one side of key,
// as sequential keys do: the load would follow them into one child.
func (s *Sampler) CheckStable(key []byte) error {
	share := getLeftShare(s.samples[len(s.samples)*3/4:], key)
	if min(share, 1-share) < minChildShare {
		return fmt.Errorf("no split key helps: the load moves through the keys, and has already passed %q", key)
	}
	return nil
}

func getLeftShare(samples []sample, key []byte) float64 {
	leftCount := 0
	for _, sample := range samples {
		if bytes.Compare(sample.partition, key) < 0 {
			leftCount++
		}
	}
	return float64(leftCount) / float64(len(samples))
}

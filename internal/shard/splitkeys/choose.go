package splitkeys

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// minRelievedShare is the least load that a split must separate from the largest unit.
	minRelievedShare = 0.1
	// A unit is hot from minHotShare on, if that is at least a child's share.
	minHotShare = 0.2
	// A range without load is cut off from minColdBytes on, if that is at least half a child's size.
	minColdBytes = 16 << 20
)

// Request describes the split for which to choose keys.
type Request struct {
	Range keys.Range
	// PartCount is the most children. With AllowExtraParts, it only says that no
	// child should get over 1/PartCount of the load.
	PartCount       int
	AllowExtraParts bool
	// EstimateBytes returns the size of the records in a range.
	EstimateBytes func(keys.Range) int64
}

// ChooseKeys returns at least one ascending split key, or an error that says
// why no key helps. s must not be idle.
func (s Samples) ChooseKeys(request Request) ([][]byte, error) {
	c := &chooser{Request: request, units: s.listUnits(), maxKeyCount: request.PartCount - 1}
	if request.AllowExtraParts {
		c.maxKeyCount = pb.MaxSplitChildren - 1
	}
	switch largest := slices.MaxFunc(c.units, compareShares); {
	case largest.share <= 1-minRelievedShare:
	case largest.isSequential:
		return nil, fmt.Errorf("no split key helps: %.0f%% of the load moves through sequential keys, between %q and %q",
			100*largest.share, largest.first, largest.last)
	default:
		return nil, fmt.Errorf("no split key helps: partition %q takes %.0f%% of the load, and a split never divides a partition",
			largest.first, 100*largest.share)
	}
	// Quantiles keep half of the keys, and so the only key of a split in two.
	totalKeyCount := c.maxKeyCount
	c.maxKeyCount /= 2
	c.isolateHotUnits()
	c.cutColdRanges(0, len(c.units), max(minColdBytes, c.EstimateBytes(c.Range)/int64(2*c.PartCount)))
	c.maxKeyCount = totalKeyCount
	c.cutQuantiles()
	if len(c.splitKeys) == 0 {
		return nil, fmt.Errorf("no sampled key is a valid split key in the range %v", c.Range)
	}
	return c.splitKeys, nil
}

type chooser struct {
	Request
	units       []unit
	maxKeyCount int
	splitKeys   [][]byte // ascending
	keyBytes    int
}

// addKey ignores a key that is invalid, repeated or past a limit.
func (c *chooser) addKey(key []byte) {
	index, isRepeated := slices.BinarySearchFunc(c.splitKeys, key, bytes.Compare)
	if !isRepeated && len(c.splitKeys) < c.maxKeyCount && c.keyBytes+len(key) <= pb.MaxSplitKeyBytes &&
		c.Range.Contains(key) && !bytes.Equal(key, c.Range.Start) && pb.ValidateSplitKey(key) == nil {
		c.splitKeys, c.keyBytes = slices.Insert(c.splitKeys, index, key), c.keyBytes+len(key)
	}
}

// getGap returns the keys without load that precede the unit at index, or follow the last unit.
func (c *chooser) getGap(index int) keys.Range {
	gap := c.Range
	if index > 0 {
		gap.Start = c.units[index-1].getEnd()
	}
	if index < len(c.units) {
		gap.End = c.units[index].first
	}
	return gap
}

// cutBefore and cutAfter leave sequential keys the gap into which they move.
func (c *chooser) cutBefore(index int) {
	if gap := c.getGap(index); c.units[index].isDescending {
		c.addKey(gap.Start)
	} else {
		c.addKey(gap.End)
	}
}

func (c *chooser) cutAfter(index int) {
	if gap, current := c.getGap(index+1), c.units[index]; current.isSequential && !current.isDescending {
		c.addKey(gap.End)
	} else {
		c.addKey(gap.Start)
	}
}

// isSeparated reports whether a key lies between the unit at index and the one before.
func (c *chooser) isSeparated(index int) bool {
	position, _ := slices.BinarySearchFunc(c.splitKeys, c.units[index-1].getEnd(), bytes.Compare)
	return position < len(c.splitKeys) && bytes.Compare(c.splitKeys[position], c.units[index].first) <= 0
}

func (c *chooser) isolateHotUnits() {
	for index, next := range c.units {
		if next.share < max(minHotShare, 1/float64(c.PartCount)) {
			continue
		}
		if index > 0 && !c.isSeparated(index) {
			c.cutBefore(index)
		}
		if index < len(c.units)-1 {
			c.cutAfter(index)
		}
	}
}

// cutColdRanges searches the gaps from first through last for those of minBytes or more.
func (c *chooser) cutColdRanges(first, last int, minBytes int64) {
	span := keys.Range{Start: c.getGap(first).Start, End: c.getGap(last).End}
	if len(c.splitKeys) >= c.maxKeyCount || !span.Contains(span.Start) || c.EstimateBytes(span) < minBytes {
		return
	}
	if first < last {
		middle := (first + last) / 2
		c.cutColdRanges(first, middle, minBytes)
		c.cutColdRanges(middle+1, last, minBytes)
		return
	}
	if first > 0 {
		c.cutAfter(first - 1)
	}
	if first < len(c.units) {
		c.cutBefore(first)
	}
}

// cutQuantiles divides the segments between the keys so far, each into parts of equal load.
func (c *chooser) cutQuantiles() {
	type segment struct {
		start, end, partCount int
		share                 float64
	}
	var segments []*segment
	for start, end := 0, 1; end <= len(c.units); end++ {
		if end == len(c.units) || c.isSeparated(end) {
			segments, start = append(segments, &segment{start, end, 1, sumShares(c.units[start:end])}), end
		}
	}
	getPartShare := func(s *segment) float64 {
		if s.partCount == s.end-s.start {
			return 0
		}
		return s.share / float64(s.partCount)
	}
	// The margin keeps rounding from adding a part.
	const margin = 1.01
	for range c.maxKeyCount - len(c.splitKeys) {
		busiest := slices.MaxFunc(segments, func(a, b *segment) int { return cmp.Compare(getPartShare(a), getPartShare(b)) })
		if share := getPartShare(busiest); share == 0 || c.AllowExtraParts && share*float64(c.PartCount) <= margin {
			break
		}
		busiest.partCount++
	}
	for _, s := range segments {
		// Each part takes the units that bring it nearest to an equal share of what remains.
		partShare := c.units[s.start].share
		for index := s.start + 1; index < s.end && s.partCount > 1; index++ {
			excess := partShare - s.share/float64(s.partCount)
			if math.Abs(excess) <= math.Abs(excess+c.units[index].share) || s.end-index < s.partCount {
				c.cutBefore(index)
				s.share, s.partCount, partShare = s.share-partShare, s.partCount-1, 0
			}
			partShare += c.units[index].share
		}
	}
}

// AlignKeys turns ascending keys of records into valid split keys of keyRange, of which there may be fewer.
func AlignKeys(keyRange keys.Range, recordKeys [][]byte) [][]byte {
	c := &chooser{Request: Request{Range: keyRange}, maxKeyCount: len(recordKeys)}
	for _, key := range recordKeys {
		c.addKey(keys.Partition(key))
	}
	return c.splitKeys
}

// FindKeyAfterPartition returns the split key of keyRange that follows the partition of recordKey, or nil.
func FindKeyAfterPartition(keyRange keys.Range, recordKey []byte) []byte {
	c := &chooser{Request: Request{Range: keyRange}, maxKeyCount: 1}
	partition := unit{last: keys.Partition(recordKey)}
	if c.addKey(partition.getEnd()); len(c.splitKeys) == 0 {
		return nil
	}
	return c.splitKeys[0]
}

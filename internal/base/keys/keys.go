// Package keys defines user key ranges, partitions, and the mapping from user
// keys to the keys of a replica's store.
package keys

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// PartitionSeparator ends the partition prefix of a key.
const PartitionSeparator = '#'

// Partition returns the prefix of key through the first separator, or all of
// key if it has none. The result aliases key.
func Partition(key []byte) []byte {
	if index := bytes.IndexByte(key, PartitionSeparator); index >= 0 {
		return key[:index+1]
	}
	return key
}

// IsInPartition reports whether Partition(key) equals partition, which is a result of Partition.
func IsInPartition(key, partition []byte) bool {
	length := len(partition)
	return bytes.HasPrefix(key, partition) && (len(key) == length || length > 0 && partition[length-1] == PartitionSeparator)
}

// GetPartitionRange returns the keys that share the partition of key.
func GetPartitionRange(key []byte) Range {
	if bytes.IndexByte(key, PartitionSeparator) < 0 {
		return Range{Start: key, End: Successor(key)}
	}
	return Range{Start: Partition(key), End: PrefixEnd(Partition(key))}
}

// IsPartitionBoundary reports whether every partition lies wholly on one side of key.
func IsPartitionBoundary(key []byte) bool { return len(Partition(key)) == len(key) }

// Successor returns the smallest key greater than key.
func Successor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// PrefixEnd returns the smallest key greater than every key that starts with
// prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return append(prefix[:index:index], prefix[index]+1)
		}
	}
	return nil
}

// Range is the half-open interval [Start, End) of user keys. An empty End
// means no upper bound, so the zero Range holds every key.
type Range struct {
	Start, End []byte
}

// Contains reports whether key is in r.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && r.endsAfter(key)
}

// Overlaps reports whether r and other share a key.
func (r Range) Overlaps(other Range) bool {
	return r.endsAfter(other.Start) && other.endsAfter(r.Start)
}

// Intersect returns the keys in both r and other, which must overlap.
func (r Range) Intersect(other Range) Range {
	if bytes.Compare(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if len(other.End) > 0 && r.endsAfter(other.End) {
		r.End = other.End
	}
	return r
}

// IncludeEnd returns r with the key End too.
func (r Range) IncludeEnd() Range {
	if len(r.End) > 0 {
		r.End = Successor(r.End)
	}
	return r
}

// Split divides r into the keys before key and the rest.
func (r Range) Split(key []byte) (left, right Range) {
	return Range{r.Start, key}, Range{key, r.End}
}

func (r Range) endsAfter(key []byte) bool { return len(r.End) == 0 || bytes.Compare(key, r.End) < 0 }

func (r Range) String() string {
	if len(r.End) == 0 {
		return fmt.Sprintf("[%q, max)", r.Start)
	}
	return fmt.Sprintf("[%q, %q)", r.Start, r.End)
}

// CountSharedBytes returns the length of the longest common prefix of a and b.
func CountSharedBytes(a, b []byte) (count int) {
	limit := min(len(a), len(b))
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

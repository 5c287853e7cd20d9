package txntable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// The restore of a prefix must not undo part of a transaction, long after its intents and its log are gone.
// So a table keeps links: which of its keys committed transactions have written, where else those wrote, and when.
// The home links to each participant, and each participant to the home. A full list joins its closest
// ranges, so links may cover keys that no transaction wrote, but never omit one.
const (
	maxLinkCount, maxOtherCount = 64, 8
	maxLinkKeyBytes             = 128
	// New links are joined in batches, because each join copies the lists that clones share.
	maxPendingLinkBytes = 32 << 10
)

// link is a pb.TxnLink that may alias Table.pendingLinks.
type link struct {
	keys.Range
	version uint64
	others  []link
}

// addLink records that a transaction, for which the shard assigned version, wrote to the partitions of both keys.
//
// A pending link is the version as a uvarint, and then each partition, truncated, with a zero byte added and its length before it.
func (t *Table) addLink(key, otherKey []byte, version uint64) {
	t.pendingLinks = binary.AppendUvarint(t.pendingLinks, version)
	for _, partition := range [...][]byte{keys.Partition(key), keys.Partition(otherKey)} {
		length := min(len(partition), maxLinkKeyBytes)
		t.pendingLinks = append(append(binary.AppendUvarint(t.pendingLinks, uint64(length+1)), partition[:length]...), 0)
	}
	if len(t.pendingLinks) >= maxPendingLinkBytes {
		t.links, t.pendingLinks = t.ListLinks(keys.Range{}), nil
	}
}

// renewLinks gives the version of renewal to the links from its range to its others. A restore of both ends has
// rewritten those transactions, so a later restore of one end to an earlier state would tear them.
func (t *Table) renewLinks(renewal *pb.TxnLink) {
	t.links, t.pendingLinks = t.ListLinks(keys.Range{}), nil // These are copies.
	first, end := findOverlapping(t.links, renewal.Range())
	for _, own := range t.links[first:end] {
		for _, other := range own.Others {
			if first, end := findOverlapping(renewal.Others, other.Range()); first < end {
				own.Version, other.Version = max(own.Version, renewal.Version), max(other.Version, renewal.Version)
			}
		}
	}
}

// visitPendingLinks returns false if data is malformed.
func visitPendingLinks(data []byte, visit func(own, other link)) (isValid bool) {
	for len(data) > 0 {
		var pair [2]link
		version, size := protowire.ConsumeVarint(data)
		for side := range pair {
			if size < 0 {
				return false
			}
			var end []byte
			data = data[size:]
			if end, size = protowire.ConsumeBytes(data); len(end) == 0 {
				return false
			}
			if pair[side] = (link{Range: keys.Range{Start: end[:len(end)-1], End: end}, version: version}); len(end) > maxLinkKeyBytes {
				pair[side].End = keys.PrefixEnd(pair[side].Start)
			}
		}
		data = data[size:]
		visit(pair[0], pair[1])
	}
	return true
}

// findCoveringLink takes ascending, disjoint links, and returns nil if none covers keyRange.
func findCoveringLink(links []link, keyRange keys.Range) *link {
	index := sort.Search(len(links), func(index int) bool { return bytes.Compare(links[index].Start, keyRange.Start) > 0 }) - 1
	if index < 0 || !links[index].Covers(keyRange) {
		return nil
	}
	return &links[index]
}

// ListLinks returns the links that overlap keyRange, in order.
func (t *Table) ListLinks(keyRange keys.Range) []*pb.TxnLink {
	links := appendLinks(nil, t.links)
	// Most pending links only raise versions, and so need no sorting. canApply has validated them.
	visitPendingLinks(t.pendingLinks, func(own, other link) {
		if covering := findCoveringLink(links[:len(t.links)], own.Range); covering != nil {
			if coveringOther := findCoveringLink(covering.others, other.Range); coveringOther != nil {
				covering.version, coveringOther.version = max(covering.version, own.version), max(coveringOther.version, own.version)
				return
			}
		}
		links = append(links, link{own.Range, own.version, []link{other}})
	})
	joined := joinLinks(links, maxLinkCount)
	first, end := findOverlapping(joined, keyRange)
	return joined[first:end]
}

func appendLinks(links []link, stored []*pb.TxnLink) []link {
	links = slices.Grow(links, len(stored))
	for _, next := range stored {
		links = append(links, link{next.Range(), next.Version, appendLinks(nil, next.Others)})
	}
	return links
}

// joinLinks covers links with at most maxCount disjoint ones. It keeps the gaps whose two sides have the shortest common prefix.
func joinLinks(links []link, maxCount int) (joined []*pb.TxnLink) {
	if len(links) == 0 {
		return nil
	}
	slices.SortFunc(links, func(a, b link) int { return bytes.Compare(a.Start, b.Start) })
	type gap struct{ position, sharedCount int }
	gaps, covered := append(make([]gap, 0, len(links)), gap{len(links), -1}), links[0].Range
	for position, next := range links {
		if !covered.Contains(next.Start) {
			gaps = append(gaps, gap{position, keys.CountSharedBytes(covered.End, next.Start)})
		}
		covered = covered.Extend(next.Range)
	}
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Or(a.sharedCount-b.sharedCount, b.position-a.position) })
	gaps = gaps[:min(len(gaps), maxCount)]
	slices.SortFunc(gaps, func(a, b gap) int { return a.position - b.position })
	var group link
	first := 0
	for _, next := range gaps {
		group = link{Range: links[first].Range, others: group.others[:0]}
		for _, member := range links[first:next.position] {
			group = link{group.Extend(member.Range), max(group.version, member.version), append(group.others, member.others...)}
		}
		first, joined = next.position, append(joined, &pb.TxnLink{
			Start: bytes.Clone(group.Start), End: bytes.Clone(group.End), Version: group.version, Others: joinLinks(group.others, maxOtherCount),
		})
	}
	return joined
}

package txntable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func TestLinksStayBoundedAndOmitNoTransaction(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		prefixes := []string{"order/", "seat/e1/", "seat/e2/", strings.Repeat("s", maxLinkKeyBytes-2), strings.Repeat("\xff", maxLinkKeyBytes)}
		drawKey := func() []byte {
			return fmt.Append(nil, prefixes[random.IntN(len(prefixes))], random.IntN(200), "#a"[:random.IntN(3)])
		}
		table, pairs := &Table{}, make([][2][]byte, 1000)
		for index := range pairs {
			pairs[index] = [2][]byte{drawKey(), drawKey()}
			table.addLink(pairs[index][0], pairs[index][1], uint64(index))
		}
		table, err := Decode(table.Clone().Encode())
		require.NoError(t, err)
		all := table.ListLinks(keys.Range{})
		require.Len(t, all, maxLinkCount)
		for index, pair := range pairs {
			first, _ := findOverlapping(all, keys.Range{Start: keys.Partition(pair[0])})
			links := all[first:]
			require.True(t, links[0].Range().Contains(keys.Partition(pair[0])))
			require.LessOrEqual(t, len(links[0].Others), maxOtherCount)
			require.True(t, slices.ContainsFunc(links[0].Others, func(other *pb.TxnLink) bool {
				return other.Range().Contains(keys.Partition(pair[1])) && other.Version >= uint64(index)
			}))
		}
	})
}

func TestFencesMatchAModelOfEachKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, runIDs := &Table{}, map[byte]uint64{}
		for range 8 {
			start, runID := rapid.ByteRange(1, 15).Draw(t, "start"), rapid.Uint64Max(2).Draw(t, "runID")
			end := rapid.ByteRange(start+1, 16).Draw(t, "end")
			table.ApplyChange(&statepb.TxnChange{Fence: &pb.RestoreFence{Start: []byte{start}, End: []byte{end}, RunId: runID}})
			for key := start; key < end; key++ {
				runIDs[key] = runID
			}
		}
		child := keys.Range{Start: []byte{5}, End: []byte{12}}
		table, err := Decode(table.CopyRange(child).Encode())
		require.NoError(t, err)
		for key := range byte(17) {
			if !child.Contains([]byte{key}) {
				runIDs[key] = 0
			}
			require.Equal(t, runIDs[key], table.FindKeyFence([]byte{key}).GetRunId())
		}
	})
}

func FuzzDecodePendingLinks(f *testing.F) {
	var table Table
	table.addLink([]byte("seat#1"), bytes.Repeat([]byte{0xff}, 200), 7)
	f.Add(table.pendingLinks)
	f.Fuzz(func(t *testing.T, data []byte) {
		if visitPendingLinks(data, func(_, _ link) {}) {
			require.Len(t, joinLinks(appendLinks(nil, (&Table{pendingLinks: data}).ListLinks(keys.Range{})), 1), min(len(data), 1))
		}
	})
}

func BenchmarkAddLink(b *testing.B) {
	var orders, seats Table
	for index := uint64(0); b.Loop(); index++ {
		order, seat := fmt.Appendf(nil, "order/%08d", index), fmt.Appendf(nil, "seat/e42/sec%d#", rand.IntN(500))
		orders.addLink(order, seat, index)
		seats.addLink(seat, order, index)
	}
}

func BenchmarkAddLinkOfScatteredKeys(b *testing.B) {
	var table Table
	partitions := make([][]byte, 1<<16)
	for index := range partitions {
		partitions[index] = fmt.Appendf(nil, "e42/%04x/order/%08x", rand.IntN(1024), rand.Uint32())
	}
	for index := uint64(0); b.Loop(); index++ {
		table.addLink(partitions[rand.IntN(len(partitions))], partitions[rand.IntN(len(partitions))], index)
	}
}

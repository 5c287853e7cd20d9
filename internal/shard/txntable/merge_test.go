package txntable

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func TestMergeUndoesSplit(t *testing.T) {
	parent := newSampleTable(t)
	for _, boundary := range []string{"a", "b#", "c#", "z"} {
		left, right := keys.Range{}.Split([]byte(boundary))
		require.Equal(t, parent.Encode(), Merge(parent.CopyRange(left), parent.CopyRange(right), []byte(boundary)).Encode())
	}
	require.Empty(t, Merge(nil, nil, []byte("b#")).Encode())
}

func TestMergeKeepsFencesAndLinksOfBothParents(t *testing.T) {
	const partitionCount = 4000
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "p%04d#", index) }
	boundary, parent := formatKey(partitionCount/2), &Table{}
	fence := &pb.RestoreFence{RunId: 1, Start: formatKey(10), End: formatKey(partitionCount - 10)}
	parent.ApplyChange(&statepb.TxnChange{Fence: fence})
	for index := 0; index < partitionCount; index += 2 {
		parent.addLink(formatKey(index), []byte("other#"), uint64(index+1))
	}
	leftRange, rightRange := keys.Range{}.Split(boundary)
	left, right := parent.CopyRange(leftRange), parent.CopyRange(rightRange)
	left.addLink(formatKey(1), []byte("other#"), 2)
	right.addLink(formatKey(partitionCount-1), []byte("other#"), partitionCount)

	merged, err := Decode(Merge(left, right, boundary).Encode())
	require.NoError(t, err)
	for index := range partitionCount {
		key := formatKey(index)
		require.Equal(t, fence.Range().Contains(key), merged.FindKeyFence(key) != nil)
		if index%2 == 0 || index == 1 || index == partitionCount-1 {
			require.True(t, slices.ContainsFunc(merged.ListLinks(keys.Range{Start: key, End: keys.Successor(key)}), func(link *pb.TxnLink) bool {
				return link.Version > uint64(index) && link.Others[0].Range().Contains([]byte("other#"))
			}), "key %s has no link", key)
		}
	}
}

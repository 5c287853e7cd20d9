package archive

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/piece"
)

func TestChainsAndRetentionSpanDirectories(t *testing.T) {
	for kind, newLocation := range map[string]func(testing.TB) string{"directory": testing.TB.TempDir, "s3": objectstoretest.NewLocation} {
		t.Run(kind, func(t *testing.T) {
			const unit = groupEntryCount / 2
			ctx, runtime := t.Context(), env.NewSystem()
			defer runtime.Close()
			store, err := objectstore.Open(newLocation(t))
			require.NoError(t, err)
			archive := &Archive{Store: store}
			addSegment := func(after, through ids.Index) SegmentName {
				name := SegmentName{Shard: 2, After: after * unit, Through: through * unit, Time: ids.Timestamp(through)}
				require.NoError(t, objectstore.WriteObject(ctx, store, name.String(), []byte("entries")))
				return name
			}
			listChain := func(after ids.Index, until ids.Timestamp) Chain {
				chain, err := archive.ListChain(ctx, 2, after*unit, until)
				require.NoError(t, err)
				return chain
			}
			first, _, covering, overlapping, afterGap := addSegment(0, 1), addSegment(2, 3), addSegment(1, 4), addSegment(3, 5), addSegment(6, 7)
			require.Equal(t, Chain{[]SegmentName{first, covering, overlapping}, 5 * unit, 5, &afterGap}, listChain(0, math.MaxInt64))
			require.Equal(t, Chain{[]SegmentName{covering}, 4 * unit, 4, nil}, listChain(1, 3))

			writeBase(t, archive, BaseName{Time: 5, Shard: 2, Index: 4*unit + 1}, keys.Range{})
			require.NoError(t, archive.DeleteExpired(ctx, runtime, 100))
			require.Equal(t, &overlapping, listChain(0, math.MaxInt64).AfterGap)
			require.Equal(t, []SegmentName{afterGap}, listChain(6, math.MaxInt64).Segments, "the log after the last base stays")
			directories, err := archive.listGroups(ctx, 2, 0)
			require.NoError(t, err)
			require.Len(t, directories, 2)
		})
	}
}

func writeBase(t *testing.T, archive *Archive, name BaseName, span keys.Range) {
	require.NoError(t, objectstore.WriteObject(t.Context(), archive.Store, name.NamePiece(0), nil))
	require.NoError(t, archive.WriteBase(t.Context(), &Base{BaseName: name, Pieces: []piece.Descriptor{{File: name.NamePiece(0), Start: span.Start, End: span.End}}}))
}

func TestRetentionDeletesNothingWhileKeysLackBase(t *testing.T) {
	runtime, store := env.NewSystem(), &objectstoretest.MemoryStore{}
	defer runtime.Close()
	archive, horizon := &Archive{Store: store}, ids.Timestamp(0).Add(2*MaxBaseDuration)
	unfinished := BaseName{Time: 1, Shard: 3, Index: 1}
	for _, name := range []string{SegmentName{Shard: 3, After: 1, Through: 2, Time: 2}.String(), unfinished.NamePiece(0)} {
		require.NoError(t, objectstore.WriteObject(t.Context(), store, name, nil))
	}
	writeBase(t, archive, BaseName{Time: 9, Shard: 2, Index: 1}, keys.Range{End: []byte("m")})
	expected := store.ListObjects("")
	require.ErrorIs(t, archive.DeleteExpired(t.Context(), runtime, horizon), ErrNoBase)
	require.Equal(t, expected, store.ListObjects(""))

	writeBase(t, archive, unfinished, keys.Range{Start: []byte("m")})
	require.NoError(t, archive.DeleteExpired(t.Context(), runtime, horizon))
	require.Subset(t, store.ListObjects(""), expected)
}

func TestBaseWithLostPieceIsNotCompleted(t *testing.T) {
	store := &objectstoretest.MemoryStore{}
	require.ErrorIs(t, (&Archive{Store: store}).WriteBase(t.Context(), &Base{Pieces: []piece.Descriptor{{File: "lost"}}}), ErrPieceLost)
	require.Empty(t, store.ListObjects(""))
}

func TestSegmentOfOtherClusterOrNameIsCorrupt(t *testing.T) {
	store := &objectstoretest.MemoryStore{}
	archive := &Archive{Store: store, ClusterID: "cluster"}
	name, _, err := archive.WriteSegment(t.Context(), 2, 0, []*raftpb.Entry{{Index: new(uint64(8))}}, Cutover{})
	require.NoError(t, err)
	data, err := archive.readChecksummed(t.Context(), name.String())
	require.NoError(t, err)
	_, err = (&Archive{Store: store, ClusterID: "other"}).decodeSegment(name, data)
	require.ErrorIs(t, err, piece.ErrCorrupt)
	_, err = archive.decodeSegment(SegmentName{Shard: 2, After: 8, Through: 9}, data)
	require.ErrorIs(t, err, piece.ErrCorrupt)
}

func FuzzDecodeSegment(f *testing.F) {
	seed, err := (&statepb.ArchiveSegment{ShardId: 2, AfterIndex: 7, Entries: []*statepb.ArchiveSegment_Entry{{Data: append([]byte{0x42}, make([]byte, 56)...)}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if segment, err := (&Archive{}).decodeSegment(SegmentName{Shard: 2, After: 7, Through: 8}, data); err == nil {
			require.Len(t, segment.Commands, 1)
			require.EqualValues(t, 8, segment.Commands[0].ID.Index)
		}
	})
}

func FuzzDecodeBase(f *testing.F) {
	f.Add([]byte(`{"time_micros":1,"shard_id":2,"index":3,"pieces":[{"start":"YQ=="}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if base, err := (&Archive{}).decodeBase(BaseName{1, 2, 3}, data); err == nil {
			require.Equal(t, base.Pieces[0].Start, base.GetRange().Start)
		} else {
			require.ErrorIs(t, err, piece.ErrCorrupt)
		}
	})
}

package archiver

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

func startArchivedNode(t *testing.T) (*fakeNode, *hookedStore) {
	store := &hookedStore{}
	node := newFakeNode(t, store)
	node.runFor(10 * time.Second)
	require.NotZero(t, node.getRestorableTime())
	return node, store
}

func TestOlderCopyOfNodeWritesNothingIntoLaterHistory(t *testing.T) {
	for name, newEntryCount := range map[string]int{"behind the archive": 0, "beyond the archive": 100} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				original, store := startArchivedNode(t)
				rolledBack := original.cloneNode(t, store)
				original.appendEntries(50)
				original.runFor(10 * time.Second)
				files, restorableTime := store.ListObjects(""), rolledBack.getRestorableTime()

				rolledBack.appendEntries(newEntryCount)
				rolledBack.runFor(3 * time.Minute)
				require.Contains(t, rolledBack.GetStatus().Error, "another history")
				require.Equal(t, files, store.ListObjects(""))
				require.Equal(t, restorableTime, rolledBack.getRestorableTime())
			})
		})
	}
}

func TestOlderCopyWaitsIfRetentionHasDeletedItsEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, store := startArchivedNode(t)
		rolledBack := original.cloneNode(t, store)
		original.appendEntries(500)
		original.runFor(4 * time.Second)
		expired := store.ListObjects("log/")
		original.runFor(10 * time.Second)
		for _, file := range expired {
			require.NoError(t, store.Delete(t.Context(), file))
		}
		files := store.ListObjects("")
		rolledBack.runFor(time.Minute)
		require.Contains(t, rolledBack.GetStatus().Error, "later entries than the leader's log")
		require.Equal(t, files, store.ListObjects(""))
	})
}

func TestRestartedLeaderContinuesItsHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, store := startArchivedNode(t)
		restarted, start := original.cloneNode(t, store), original.Runtime.Now()
		restarted.runFor(10 * time.Second)
		require.Empty(t, restarted.GetStatus().Error)
		require.Greater(t, restarted.getRestorableTime(), start)
		require.Len(t, store.ListObjects("bases/"), 1)
	})
}

func TestSlowUploadIsReportedAndFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, store := startArchivedNode(t)
		uploadCount := 0
		store.setHook(func(ctx context.Context, _ string) error {
			select {
			case <-time.After(3 * slowStepTimeout):
				uploadCount++
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		node.runFor(2 * slowStepTimeout)
		require.Contains(t, node.GetStatus().Error, "slow or hangs")
		node.runFor(2 * slowStepTimeout)
		require.Equal(t, 1, uploadCount)
	})
}

func TestFailedBasesLeaveNoPiecesAndBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, attemptCount := &hookedStore{}, 0
		node := newFakeNode(t, store)
		failPuts := func(prefix string) {
			store.setHook(func(_ context.Context, name string) error {
				if strings.HasPrefix(name, prefix) {
					attemptCount++
					return errors.New("the reply was lost")
				}
				return nil
			})
		}
		failPuts("pieces/")
		node.runFor(2 * time.Minute)
		require.Empty(t, store.ListObjects("pieces/"))
		require.Less(t, attemptCount, 8)

		failPuts("bases/")
		node.runFor(2 * time.Minute)
		require.Len(t, store.ListObjects("bases/"), 1)
		require.Len(t, store.ListObjects("pieces/"), 1, "a base whose file may exist keeps its pieces")

		store.setHook(nil)
		node.runFor(time.Minute)
		require.NotZero(t, node.getRestorableTime())
	})
}

func TestRestorableTimeStaysWhileKeysAreHalfRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, _ := startArchivedNode(t)
		clearTime := node.Runtime.Now()
		node.isHalfRestored = true
		node.runFor(10 * time.Second)
		require.LessOrEqual(t, node.getRestorableTime(), clearTime)
		node.isHalfRestored = false
		node.runFor(10 * time.Second)
		require.Greater(t, node.getRestorableTime(), clearTime)
	})
}

func TestOlderCopyWritesNothingIfRetentionHasDeletedItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, store := startArchivedNode(t)
		rolledBack := original.cloneNode(t, store)
		require.NoError(t, objectstore.DeleteObjects(t.Context(), store, slices.Concat(store.ListObjects("log/"), store.ListObjects("bases/"))))
		childBase := &archive.Base{
			BaseName: archive.BaseName{Time: original.Runtime.Now(), Shard: testShard + 1},
			Pieces:   []piece.Descriptor{{File: store.ListObjects("pieces/")[0]}},
		}
		require.NoError(t, (&archive.Archive{Store: store, ClusterID: testClusterID}).WriteBase(t.Context(), childBase))
		files := store.ListObjects("")
		rolledBack.runFor(time.Minute)
		require.Contains(t, rolledBack.GetStatus().Error, "later entries than the leader's log")
		require.Equal(t, files, store.ListObjects(""))
	})
}

func TestBaseFollowsLossOfOlderFile(t *testing.T) {
	for _, directory := range []string{"bases/", "pieces/", "log/"} {
		t.Run(directory, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node, store := startArchivedNode(t)
				node.appendEntries(500) // No later segment replaces this one.
				node.runFor(10 * time.Second)
				olderFiles := store.ListObjects(directory)
				node.appendEntries(500)
				node.runFor(10 * time.Second)
				lossTime := node.Runtime.Now()
				require.NoError(t, objectstore.DeleteObjects(t.Context(), store, olderFiles))
				node.runFor(time.Hour)
				require.Greater(t, node.position.BaseTimeMicros, int64(lossTime))
				require.Greater(t, int64(node.getRestorableTime()), node.position.BaseTimeMicros)
			})
		})
	}
}

func TestChildWithoutEntriesKeepsBaseOfParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parent, cutoverIndex = testShard - 1, 5
		ctx, store := t.Context(), &hookedStore{}
		child, files := newFakeNode(t, store), &archive.Archive{Store: store, ClusterID: testClusterID}
		child.appendEntries(cutoverIndex)
		cutover, err := child.log.Entries(cutoverIndex, cutoverIndex+1, 0)
		require.NoError(t, err)
		_, _, err = files.WriteSegment(ctx, parent, 0, cutover, archive.Cutover{Children: []*pb.Shard{{Id: testShard}}})
		require.NoError(t, err)
		name := archive.BaseName{Time: child.hybridTime, Shard: parent, Index: cutoverIndex - 1}
		require.NoError(t, objectstore.WriteObject(ctx, store, name.NamePiece(0), nil))
		require.NoError(t, files.WriteBase(ctx, &archive.Base{BaseName: name, Pieces: []piece.Descriptor{{File: name.NamePiece(0)}}}))
		child.position = (&pb.ArchivePosition{
			ArchiveId: child.GetConfig().Id, Index: uint64(name.Index), BaseIndex: uint64(name.Index), BaseTimeMicros: int64(name.Time),
		}).SkipThrough(parent, cutoverIndex)

		child.runFor(10 * time.Second)
		require.Greater(t, child.getRestorableTime(), name.Time)
		require.Empty(t, child.position.MissingSpans)
		require.Len(t, store.ListObjects("bases/"), 1)
	})
}

func TestStatusReportsDamageBeforeLatestBaseUntilItExpires(t *testing.T) {
	const retention = 20 * time.Minute
	for _, directory := range []string{"bases/", "pieces/", "log/", "none/"} {
		for _, fault := range []string{"deleted", "changed"} {
			t.Run(directory+fault, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					store := &hookedStore{}
					node := newFakeNode(t, store)
					node.retentionSeconds, node.baseIntervalSeconds = uint32(retention.Seconds()), 60
					node.appendEntries(1)
					node.runFor(10 * time.Second)
					node.appendEntries(500)
					node.runFor(10 * time.Second)
					olderFiles := store.ListObjects(directory)
					node.runFor(2 * time.Minute)
					for _, file := range olderFiles {
						if require.NoError(t, store.Delete(t.Context(), file)); fault == "changed" {
							require.NoError(t, objectstore.WriteObject(t.Context(), store, file, []byte("changed")))
						}
					}
					node.runFor(retention/scrubsPerRetention + time.Minute)
					if directory == "none/" {
						require.Empty(t, node.GetStatus().Error)
					} else {
						require.Contains(t, node.GetStatus().Error, "may fail")
						require.Len(t, store.ListObjects("damage/"), 1)
					}
					require.Greater(t, int64(node.getRestorableTime()), int64(node.Runtime.Now().Add(-time.Minute)))
					node.runFor(2 * retention)
					require.Empty(t, node.GetStatus().Error)
				})
			})
		}
	}
}

func TestLongerRetentionIsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &hookedStore{}
		node := newFakeNode(t, store)
		node.retentionSeconds, node.baseIntervalSeconds = 60, 60
		node.appendEntries(1)
		node.runFor(5 * time.Minute)
		node.retentionSeconds = 600
		node.runFor(10 * time.Minute)
		require.Empty(t, store.ListObjects("damage/"))
	})
}

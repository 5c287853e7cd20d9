package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
)

const (
	// MaxBaseDuration is how long the files of an unfinished base are kept at least.
	MaxBaseDuration = 24 * time.Hour
	// parallelShardCount logs are listed and deleted at once.
	parallelShardCount = 8
)

// ErrNoBase means that the retention has deleted nothing, because some keys have no base.
var ErrNoBase = errors.New("the archive's retention deletes nothing while keys have no base")

// DeleteExpired deletes the files that no restore to horizon or a later time reads. Each key keeps a
// base and the log after it, however old they are. It may be interrupted, and may run beside itself.
//
// Only a base that it has read can replace a file. So it deletes nothing unless every key has one at or
// before horizon: a base that it does not see may be unfinished, and need any segment.
func (a *Archive) DeleteExpired(ctx context.Context, runtime env.Runtime, horizon ids.Timestamp) error {
	allNames, err := a.ListBases(ctx)
	if err != nil {
		return err
	}
	names := ListLatestFirst(allNames, horizon)
	selections, uncovered, err := a.SelectBases(ctx, runtime, names, keys.RangeSet{{}})
	if err != nil {
		return err
	} else if len(uncovered) > 0 {
		if _, uncovered, err = a.SelectBases(ctx, runtime, allNames[len(names):], uncovered); len(uncovered) > 0 {
			return fmt.Errorf("%w: %v", ErrNoBase, uncovered[0])
		}
		return err
	}
	isKept, logHorizon := map[BaseName]bool{}, horizon
	for _, name := range names {
		isKept[name] = false
	}
	for _, selection := range selections {
		isKept[selection.BaseName], logHorizon = true, min(logHorizon, selection.Time)
	}
	for _, directory := range []string{baseDirectory, pieceDirectory} {
		if _, err := a.deleteFiles(ctx, directory, func(file string) (isExpired, more bool) {
			name, ok := parseBaseName(file)
			isNeeded, isFinished := isKept[name]
			return ok && !isNeeded && (isFinished || name.Time < horizon.Add(-MaxBaseDuration)), true
		}); err != nil {
			return err
		}
	}
	return cmp.Or(a.deleteSegments(ctx, runtime, logHorizon), a.deleteDamage(ctx, logHorizon))
}

// deleteSegments continues after a shard's failure, which would otherwise keep the logs of all later shards.
func (a *Archive) deleteSegments(ctx context.Context, runtime env.Runtime, before ids.Timestamp) error {
	directories, err := objectstore.ListNames(ctx, a.Store, logDirectory, "")
	for chunk := range slices.Chunk(directories, parallelShardCount) {
		err = cmp.Or(err, runtime.RunParallel(len(chunk), func(index int) error {
			var shard ids.ShardID
			if _, parseErr := fmt.Sscanf(chunk[index], "%d/", &shard); parseErr != nil || ctx.Err() != nil {
				return ctx.Err()
			}
			return a.deleteShardSegments(ctx, shard, before)
		}))
	}
	return err
}

func (a *Archive) deleteShardSegments(ctx context.Context, shard ids.ShardID, before ids.Timestamp) error {
	directories, err := a.listGroups(ctx, shard, 0)
	for _, directory := range directories {
		isEmpty, err := a.deleteFiles(ctx, directory, func(file string) (isExpired, more bool) {
			name, _ := parseSegmentName(shard, directory, file)
			return name.Time != 0 && name.Time < before, name.Time < before
		})
		if err == nil && isEmpty && directory != directories[len(directories)-1] { // An upload may just have created the last.
			err = a.Store.Delete(ctx, directory)
		}
		if err != nil {
			return err
		}
	}
	return err
}

func (a *Archive) deleteFiles(ctx context.Context, directory string, classify func(file string) (isExpired, more bool)) (isEmpty bool, _ error) {
	var expired []string
	fileCount := 0
	for file, err := range a.Store.List(ctx, directory, "") {
		if fileCount++; err != nil {
			return false, err
		}
		isExpired, more := classify(file)
		if !more {
			break
		} else if isExpired {
			expired = append(expired, directory+file)
		}
	}
	return fileCount == len(expired), objectstore.DeleteObjects(ctx, a.Store, expired)
}

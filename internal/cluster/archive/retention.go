package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
)

// MaxBaseDuration is how long the files of an unfinished base are kept at least.
const MaxBaseDuration = 24 * time.Hour

// DeleteExpired deletes the files that no restore to horizon or a later time reads. Each key keeps a
// base and the log after it, however old they are. It may be interrupted, and may run beside itself.
func (a *Archive) DeleteExpired(ctx context.Context, runtime env.Runtime, horizon ids.Timestamp) error {
	names, err := a.ListBases(ctx)
	if err != nil {
		return err
	}
	names = ListLatestFirst(names, horizon)
	selections, _, err := a.SelectBases(ctx, runtime, names, keys.RangeSet{{}})
	if err != nil {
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
		if _, err := a.deleteFiles(ctx, runtime, directory, func(file string) (isExpired, more bool) {
			name, ok := parseBaseName(file)
			isNeeded, isFinished := isKept[name]
			return ok && !isNeeded && (isFinished || name.Time < horizon.Add(-MaxBaseDuration)), true
		}); err != nil {
			return err
		}
	}
	return a.deleteSegments(ctx, runtime, logHorizon)
}

func (a *Archive) deleteSegments(ctx context.Context, runtime env.Runtime, before ids.Timestamp) error {
	directories, err := objectstore.ListNames(ctx, a.Store, logDirectory, "")
	for _, directory := range directories {
		var shard ids.ShardID
		if _, parseErr := fmt.Sscanf(directory, "%d/", &shard); parseErr == nil && err == nil {
			err = a.deleteShardSegments(ctx, runtime, shard, before)
		}
	}
	return err
}

func (a *Archive) deleteShardSegments(ctx context.Context, runtime env.Runtime, shard ids.ShardID, before ids.Timestamp) error {
	directories, err := a.listGroups(ctx, shard, 0)
	for _, directory := range directories {
		isEmpty, err := a.deleteFiles(ctx, runtime, directory, func(file string) (isExpired, more bool) {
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

func (a *Archive) deleteFiles(
	ctx context.Context, runtime env.Runtime, directory string, classify func(file string) (isExpired, more bool),
) (isEmpty bool, _ error) {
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
	return fileCount == len(expired), runtime.RunParallel(len(expired), func(index int) error { return a.Store.Delete(ctx, expired[index]) })
}

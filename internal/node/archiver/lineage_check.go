package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
)

// lineageRetryDelay follows a check that the store has failed.
const lineageRetryDelay = time.Minute

// startLineageCheckLocked checks, for one shard at a time, that the archive still has the files of its latest state.
// An upload sees only the loss of its predecessor, and the last upload of a parent not even that.
// So a shard is first checked once its parents' logs have arrived, and then periodically.
func (a *Archiver) startLineageCheckLocked(s *session) {
	now := a.Runtime.Elapsed()
	if s.archive == nil || !s.lineageCheck.isDue(now) {
		return
	}
	leaders := s.listLeaders()
	index := slices.IndexFunc(leaders, func(task *shardTask) bool {
		return now >= task.nextLineageCheckTime && task.uploader.isCurrent && task.log.Position.HasBase() && len(task.log.Position.MissingSpans) == 0
	})
	if index < 0 {
		return
	}
	task, opened, log := leaders[index], s.archive, leaders[index].log
	var loss error
	a.runTaskLocked(s, &s.lineageCheck, func(ctx context.Context) error {
		for range 2 { // The second attempt rules out a file that was replaced or expired during the first.
			err := opened.CheckLineage(ctx, a.Runtime, log.Shard, ids.Index(log.Position.Index))
			if err == nil {
				loss = nil
				return nil
			} else if !errors.Is(err, archive.ErrLineageBroken) {
				return fmt.Errorf("check the files of shard %d: %w", log.Shard.Id, err)
			}
			loss = err
		}
		return nil
	}, func(err error) {
		if err != nil {
			task.nextLineageCheckTime = a.Runtime.Elapsed() + lineageRetryDelay
			return
		}
		if task.nextLineageCheckTime = a.Runtime.Elapsed() + s.getMaintenanceInterval(); loss != nil {
			a.Logger.Warn("the shard needs a new base", "shard", log.Shard.Id, "error", loss)
			task.lostThrough, task.nextTime = task.log.Through, 0
		}
	})
}

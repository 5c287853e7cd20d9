package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

const (
	// lineageRetryDelay follows a check that the store has failed.
	lineageRetryDelay = time.Minute
	// Each file is read about scrubsPerRetention times before it expires.
	scrubsPerRetention = 4
)

// lineageCheck is one check of a shard's files, which runs without Archiver.mu.
type lineageCheck struct {
	archive *archive.Archive
	runtime env.Runtime
	host    Host
	lineage archive.Lineage
	// segmentTime is the hybrid time of the shard's last segment.
	segmentTime ids.Timestamp
	// damage is nil unless the check has found any.
	damage *archive.Damage
}

// isLineageComplete reports whether the archive should have every file of the shard's latest state.
func (t *shardTask) isLineageComplete() bool {
	return t.uploader.isCurrent && t.log.Position.HasBase() && len(t.log.Position.MissingSpans) == 0 && uint64(t.lostThrough) < t.log.Position.BaseIndex
}

func (a *Archiver) newLineageCheck(s *session, task *shardTask) *lineageCheck {
	lineage := archive.Lineage{Shard: task.log.Shard, Through: ids.Index(task.log.Position.Index), Since: math.MaxInt64}
	return &lineageCheck{archive: s.archive, runtime: a.Runtime, host: a.Host, lineage: lineage, segmentTime: task.uploader.lastSegment.Time}
}

// checkNames returns no sources if it finds damage.
func (c *lineageCheck) checkNames(ctx context.Context) ([]archive.Source, error) {
	sources, err := c.archive.CheckLineage(ctx, c.runtime, c.lineage)
	if errors.Is(err, archive.ErrLineageBroken) { // The second attempt rules out a file that was replaced or expired during the first.
		sources, err = c.archive.CheckLineage(ctx, c.runtime, c.lineage)
	}
	if errors.Is(err, archive.ErrLineageBroken) {
		return nil, c.reportDamage(ctx, c.lineage.Shard.Range(), err)
	} else if err != nil {
		return nil, fmt.Errorf("check the files of shard %d: %w", c.lineage.Shard.Id, err)
	}
	return sources, nil
}

// scrubFiles leaves each ancestor's files to the one descendant that has its first key.
func (c *lineageCheck) scrubFiles(ctx context.Context, yielder *env.Yielder) error {
	sources, err := c.checkNames(ctx)
	for _, source := range sources {
		if !c.lineage.Shard.Range().Contains(source.Range.Start) {
			continue
		}
		if err := c.archive.ScrubFiles(ctx, yielder, source); errors.Is(err, piece.ErrCorrupt) {
			return c.reportDamage(ctx, source.Range, err)
		} else if err != nil {
			return fmt.Errorf("scrub the files of shard %d: %w", source.Shard, err)
		}
	}
	return err
}

func (c *lineageCheck) reportDamage(ctx context.Context, keyRange keys.Range, cause error) error {
	now, isConfirmed := c.host.ReadClusterTime()
	if !isConfirmed { // A time in the future would cause new bases until then.
		now = c.segmentTime
	}
	c.damage = &archive.Damage{Time: now, Shard: c.lineage.Shard.ShardID(), Start: keyRange.Start, End: keyRange.End, Cause: cause.Error()}
	return c.archive.WriteDamage(ctx, c.damage)
}

// startLineageCheckLocked checks, for one shard at a time, that the archive still has the files of its latest state.
// An upload sees only the loss of its predecessor, and the last upload of a parent not even that.
// So a shard is first checked once its parents' logs have arrived, and then periodically.
func (a *Archiver) startLineageCheckLocked(s *session) {
	now := a.Runtime.Elapsed()
	if s.archive == nil || !s.lineageCheck.isDue(now) {
		return
	}
	leaders := s.listLeaders()
	index := slices.IndexFunc(leaders, func(task *shardTask) bool { return now >= task.nextLineageCheckTime && task.isLineageComplete() })
	if index < 0 {
		return
	}
	task, check, reports := leaders[index], a.newLineageCheck(s, leaders[index]), s.damageReports
	a.runTaskLocked(s, &s.lineageCheck, func(ctx context.Context) (err error) {
		if _, err = check.checkNames(ctx); err == nil {
			reports, err = check.archive.ListDamage(ctx, reports)
		}
		return err
	}, func(err error) {
		if task.nextLineageCheckTime = a.Runtime.Elapsed() + lineageRetryDelay; err == nil {
			task.nextLineageCheckTime, s.damageReports = a.Runtime.Elapsed()+s.getMaintenanceInterval(), reports
		}
		index := slices.IndexFunc(s.damageReports, func(damage *archive.Damage) bool {
			return int64(damage.Time) > task.log.Position.GetBaseTimeMicros() && damage.GetRange().Overlaps(task.log.Shard.Range())
		})
		if check.damage != nil {
			a.requestBaseLocked(task, check.damage)
		} else if index >= 0 {
			a.requestBaseLocked(task, s.damageReports[index])
		}
	})
}

// startScrubLocked checks, for one shard at a time, the files of all times that the archive should restore, and reads them.
func (a *Archiver) startScrubLocked(s *session) {
	now, isConfirmed := a.Host.ReadClusterTime()
	if s.archive == nil || !isConfirmed || !s.scrub.isDue(a.Runtime.Elapsed()) {
		return
	}
	s.retentionSince = cmp.Or(s.retentionSince, now)
	retention := time.Duration(s.config.RetentionSeconds) * time.Second
	interval := retention / scrubsPerRetention
	var task *shardTask
	for _, leader := range s.listLeaders() {
		if leader.nextScrubTime == 0 { // A random phase keeps restarts from repeating scrubs, or preventing them.
			leader.nextScrubTime = a.Runtime.Elapsed() + env.Jitter(a.Runtime, interval+1)
		}
		if leader.nextScrubTime <= a.Runtime.Elapsed() && leader.isLineageComplete() && (task == nil || leader.nextScrubTime < task.nextScrubTime) {
			task = leader
		}
	}
	if task == nil {
		return
	}
	// The margin keeps the check ahead of the retention. A shorter retention may have deleted any base before retentionSince.
	check := a.newLineageCheck(s, task)
	check.lineage.Since = max(now.Add(s.getMaintenanceInterval()-retention), ids.Timestamp(task.log.Position.RestorableSinceMicros))
	check.lineage.MaxFirstBaseTime = s.retentionSince
	a.runTaskLocked(s, &s.scrub, func(ctx context.Context) error {
		return check.scrubFiles(objectstore.WithCallOptions(ctx, objectstore.CallOptions{}), a.yielder)
	}, func(err error) {
		if task.nextScrubTime = a.Runtime.Elapsed() + interval; err != nil {
			task.nextScrubTime = a.Runtime.Elapsed() + s.getMaintenanceInterval()
		}
		if check.damage != nil {
			s.damageReports = append(slices.Clip(s.damageReports), check.damage)
			a.requestBaseLocked(task, check.damage)
		}
	})
}

// requestBaseLocked makes the shard's earlier bases unusable.
func (a *Archiver) requestBaseLocked(task *shardTask, damage *archive.Damage) {
	a.Logger.Warn("the shard needs a new base", "shard", task.log.Shard.Id, "error", damage.Cause)
	task.lostThrough, task.nextTime = task.log.Through, 0
}

// describeDamage returns the latest report for a shard that the node leads, or "".
func (s *session) describeDamage() string {
	leaders := s.listLeaders()
	for _, damage := range slices.Backward(s.damageReports) {
		if slices.ContainsFunc(leaders, func(task *shardTask) bool { return damage.GetRange().Overlaps(task.log.Shard.Range()) }) {
			return fmt.Sprintf("a restore of keys %v to a time before %s may fail: %s (reported in %s)", damage.GetRange(),
				time.UnixMicro(int64(damage.Time)).UTC().Format(time.RFC3339), damage.Cause, damage.GetFile())
		}
	}
	return ""
}

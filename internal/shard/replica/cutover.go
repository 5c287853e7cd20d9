package replica

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/split"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// memoryReleaseDelay lets the requests that met a cutover leave the frozen parent,
// which may stay for minutes after its children have flushed its rows.
const memoryReleaseDelay = 2 * time.Second

// enterSplitState does the local work of the split transition that control caused.
func (a *applier) enterSplitState(control *statepb.Control) {
	logger := a.replica.logger.With("split", a.Split.Id, "index", a.Entry.Index)
	switch a.Split.State {
	case pb.Split_STATE_RUNNING:
		if control.GetSetCopyRate() != nil {
			if a.staging != nil {
				a.staging.SetCopyRate(int64(a.Split.CopyBytesPerSecond))
			}
			return
		}
		logger.Info("split began", "key", string(a.Split.Key), "children", a.Split.ListChildIDs(), "cut", a.Split.Cut)
		a.shared.Runtime.HitFailpoint("begin.apply.before")
		if a.mustFlushBeforeCut() {
			a.seal()
		}
		a.startStaging()
		a.shared.Runtime.HitFailpoint("begin.apply.after")
	case pb.Split_STATE_ABORTED:
		logger.Warn("split aborted", "reason", a.Split.AbortReason)
		a.shared.Counters.AbortedSplits.Add(1)
		a.shared.Runtime.HitFailpoint("abort.apply.before")
		if a.staging != nil {
			// Applying does not wait for the deletion: no later split has the same paths.
			a.staging.Discard(func() {})
			a.staging = nil
		}
		a.shared.Runtime.HitFailpoint("abort.apply.after")
	case pb.Split_STATE_COMPLETED:
		a.shared.Counters.CompletedSplits.Add(1)
		a.cutOver(control.GetSplitCommit())
		logger.Info("split cut over", "children", a.Split.ListChildIDs())
	}
}

// mustFlushBeforeCut reports whether the running split cuts files that include its begin entry.
func (a *applier) mustFlushBeforeCut() bool {
	return a.Split.Cut == pb.Cut_CUT_COPY || a.mustFlushBeforeCutover()
}

// mustFlushBeforeCutover reports whether the replica is a pending child, on a
// disk that a release may open which rebuilds only one generation at a restart.
func (a *applier) mustFlushBeforeCutover() bool {
	return a.shared.Catalog.Get(a.replica.shardID).State == statepb.Catalog_STATE_PENDING &&
		!a.shared.Host.GetClusterVersion().Allows(ids.FeatureUnflushedSplits)
}

// startStaging starts or resumes the children of a running split. If a child
// has a record already, the replica is replaying a split that has committed,
// and the child's directory may be in use.
func (a *applier) startStaging() {
	if !reshard.IsRunning(a.Split) || a.Split.IsMerge() {
		return
	}
	children := reshard.DescribeChildren(a.Split, a.Shard)
	if !slices.ContainsFunc(children, a.hasRecord) {
		a.staging = a.newStaging(children, a.mayDeferCut())
	}
}

func (a *applier) hasRecord(shard *pb.Shard) bool {
	return a.shared.Catalog.Get(shard.ShardID()) != nil
}

func (a *applier) newStaging(children []*pb.Shard, deferred bool) *split.Staging {
	options := split.StagingOptions{
		Engine: a.shared.Engine, FS: a.shared.FS, Runtime: a.shared.Runtime, Logger: a.replica.logger,
		Parent:             a.store,
		Directory:          a.shared.Layout.Split(ids.SplitID(a.Split.Id)),
		Copy:               a.Split.Cut == pb.Cut_CUT_COPY,
		CopyBytesPerSecond: int64(a.Split.CopyBytesPerSecond),
		BeginIndex:         ids.Index(a.Split.BeginIndex),
		WaitsForFlush:      a.mustFlushBeforeCut(),
		Deferred:           deferred,
	}
	for _, child := range children {
		name := catalog.NameStore(child.ShardID(), 0)
		options.Children = append(options.Children, split.Child{
			Directory:   a.shared.Layout.Store(name),
			Range:       child.Range(),
			IsAbandoned: func() bool { return !a.shared.Catalog.Get(child.ShardID()).IsPending() },
			IsClaimed: func() bool {
				record := a.shared.Catalog.Get(child.ShardID())
				return record.GetDirectory() == name && slices.Contains([]statepb.Catalog_State{
					statepb.Catalog_STATE_DAMAGED, statepb.Catalog_STATE_ACTIVE, statepb.Catalog_STATE_FROZEN,
				}, record.State)
			},
		})
	}
	return split.StartStaging(options)
}

// cutOver turns the staging stores into the children's replicas. It waits for
// no disk write: the record that creates the children precedes their first
// votes and entries in the node's log, and their rows can be rebuilt from the
// parent.
func (a *applier) cutOver(commit *statepb.SplitCommit) {
	r := a.replica
	children := reshard.DescribeChildren(a.Split, a.Shard)
	a.shared.Runtime.HitFailpoint("cutover.record.before")
	// A child that has a record may have led already, even if a snapshot has since reset the parent's log.
	newChildren := slices.DeleteFunc(slices.Clone(children), a.hasRecord)
	needed := a.shared.LifeCycle.CreateChildren(r.shardID, children, commit, a.Entry, func() {
		a.shared.Runtime.HitFailpoint("cutover.record.after")
		r.post(func() { r.reporter.hasChildren = true })
	})

	// One element for each child of the staging; nil if the child is not needed.
	var states []*statemachine.State
	var encoders []split.StateEncoder
	var deferred []*pb.Shard
	for index, child := range children {
		if needed[index] {
			state := &statemachine.State{Applied: a.Applied, Retries: a.retries.Clone()}
			state.Txns = a.Txns.CopyRange(child.Range())
			state.Archive = a.Archive.SkipThrough(r.shardID, a.Entry.Index)
			if state.Shard = child; index > 0 {
				state.StartIsAutomatic = a.Split.Reversible
			}
			states, encoders = append(states, state), append(encoders, state.NewEncoder())
			deferred = append(deferred, child)
		} else if a.staging != nil {
			states, encoders = append(states, nil), append(encoders, nil)
		}
	}
	if len(states) == 0 {
		a.shared.Runtime.After(memoryReleaseDelay, a.store.ReleaseMemory)
		return
	}
	if a.staging == nil {
		a.staging = a.newStaging(deferred, true)
	}

	parent, record := a.store, a.Split
	verification := &splitVerification{host: a.shared.Host, childCount: len(deferred), skippedCount: len(children) - len(deferred)}
	a.shareRetryResults()
	a.staging.Activate(encoders, func(stores []*storage.Store, isLast bool, err error) {
		if err != nil {
			r.handleStoreError(err)
			return
		}
		if record.Verify && slices.ContainsFunc(stores, func(store *storage.Store) bool { return store != nil }) {
			// The task follows the children's start, so that it can stop one.
			defer a.shared.Runtime.Go(r.prepareSplitVerification(record, parent, stores, states, verification))
		}
		if isLast {
			a.shared.Runtime.After(memoryReleaseDelay, parent.ReleaseMemory)
		}
		for index, store := range stores {
			if store != nil {
				a.shared.LifeCycle.StartChild(Options{
					Store: store, State: states[index], Parent: r,
					FirstLeader: reshard.GetFirstLeader(commit, slices.Index(children, states[index].Shard)),
					IsAppointed: r.group.canAcceptAppointment(ids.Index(record.EndIndex)) && slices.Contains(newChildren, states[index].Shard),
				})
			}
		}
	})
}

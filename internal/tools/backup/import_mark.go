package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// An import's position is a tree of marks in the cluster; see pb.LoadMark. The root's ID is a
// digest of the input, and its range is the whole input. A mark handles a prefix of its range, and may
// then give the rest to its children, irrevocably. So each key belongs to one mark, whatever the shards
// are, and a shard writes a key only in the entry that moves that mark past it.
//
// The root is deleted first, which finishes the import. A mark that is created afterwards might replace
// a deleted one, so a run checks that the root still exists between creating a mark and first advancing it.

const (
	markIDBytes = 16
	// markDeletionTimeout bounds the cleanup of a finished restore. A failure leaves small hidden rows.
	markDeletionTimeout = 10 * time.Second
	parallelMarkCount   = 256
)

var errImportFinished = errors.New("another run has finished the import")

// markName identifies a mark. Its generation is zero until the mark has been created or found.
type markName struct {
	start, id                    []byte
	generation, parentGeneration uint64
}

// loadMark is one goroutine's view of a mark.
type loadMark struct {
	markName
	store        Store
	state        *pb.LoadMark
	shardVersion uint64
}

// createMark returns the mark with name, which it creates if it is absent.
func createMark(ctx context.Context, store Store, name markName) (*loadMark, error) {
	m := &loadMark{markName: name, store: store}
	return m, m.sendAction(ctx, pb.LoadMarkRequest_ACTION_CREATE, nil)
}

// explainFirstMarkError takes the error of a command's first createMark.
func explainFirstMarkError(err error) error {
	if isRejected(err, client.ReasonInvalid) {
		return fmt.Errorf("this command needs a cluster whose upgrade from release v0.4.0 has finished; "+
			"until then, use that release's command: %w", err)
	}
	return err
}

// readMark returns errImportFinished if the mark is absent.
func readMark(ctx context.Context, store Store, name markName) (*loadMark, error) {
	m := &loadMark{markName: name, store: store}
	return m, m.sendAction(ctx, pb.LoadMarkRequest_ACTION_READ, nil)
}

func deleteMark(ctx context.Context, store Store, name markName) error {
	m := &loadMark{markName: name, store: store}
	if err := m.sendAction(ctx, pb.LoadMarkRequest_ACTION_DELETE, nil); !errors.Is(err, errImportFinished) {
		return err
	}
	return nil
}

// deleteDescendants requires that the marker of their restore is gone.
func deleteDescendants(ctx context.Context, store Store, descendants []markName) {
	ctx, cancel := context.WithTimeout(ctx, markDeletionTimeout)
	defer cancel()
	_ = deleteEachMark(ctx, store, descendants)
}

func deleteEachMark(ctx context.Context, store Store, names []markName) error {
	var group errgroup.Group
	group.SetLimit(parallelMarkCount)
	for _, name := range names {
		group.Go(func() error { return deleteMark(ctx, store, name) })
	}
	return group.Wait()
}

func listDescendants(ctx context.Context, root *loadMark) (descendants []markName, _ error) {
	for queue := []*loadMark{root}; len(queue) > 0; queue = queue[1:] {
		for index := range queue[0].state.ChildStarts {
			if child, err := readMark(ctx, root.store, queue[0].getChildName(index)); err == nil {
				queue, descendants = append(queue, child), append(descendants, child.markName)
			} else if !errors.Is(err, errImportFinished) {
				return nil, err
			}
		}
	}
	return descendants, nil
}

func (m *loadMark) isDivided() bool { return len(m.state.ChildStarts) > 0 }

func (m *loadMark) isStarted() bool { return len(m.state.LastKey) > 0 || m.isDivided() }

// getChildName includes the generation in the ID, so that no two imports of one input share a mark.
// It keeps the prefix that names a restore's write guard.
func (m *loadMark) getChildName(index int) markName {
	id := sha256.Sum256(fmt.Appendf(nil, "%x %d %d", m.id, m.generation, index))
	return markName{start: m.state.ChildStarts[index], id: slices.Concat(m.id[:len(m.id)-markIDBytes], id[:markIDBytes]), parentGeneration: m.generation}
}

// loadRecords and divideRange take keys from the first after the mark's last key on.
// Either may have no effect, or a partial one: only the mark's state tells.
func (m *loadMark) loadRecords(ctx context.Context, records []*pb.Record, overwrite bool) error {
	return m.sendAction(ctx, pb.LoadMarkRequest_ACTION_ADVANCE, func(load *pb.LoadRequest) {
		if overwrite {
			load.Records = records
		} else {
			load.ConditionalRecords = records
		}
	})
}

func (m *loadMark) divideRange(ctx context.Context, childStarts [][]byte) error {
	return m.sendAction(ctx, pb.LoadMarkRequest_ACTION_DIVIDE, func(load *pb.LoadRequest) { load.Mark.ChildStarts = childStarts })
}

// sendAction updates the mark's state. addOperands is nil for an action without operands.
func (m *loadMark) sendAction(ctx context.Context, action pb.LoadMarkRequest_Action, addOperands func(*pb.LoadRequest)) error {
	graceContext, cancel := withCancelGracePeriod(ctx)
	defer cancel()
	var response *pb.Response
	err := repeatWhileOverloaded(ctx, func() (err error) {
		if err := ctx.Err(); err != nil {
			return err
		}
		load := &pb.LoadRequest{Mark: &pb.LoadMarkRequest{
			Action: action, Start: m.start, Id: m.id, Generation: cmp.Or(m.generation, m.parentGeneration), ShardVersion: m.shardVersion,
		}}
		if addOperands != nil {
			addOperands(load)
		}
		response, err = submitRequest(graceContext, m.store, &pb.Request{Load: load})
		return err
	})
	if _, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown && addOperands != nil {
		// The request may be repeated at once. Only an outage of its shard ends the import.
		if readErr := m.sendAction(ctx, pb.LoadMarkRequest_ACTION_READ, nil); readErr == nil || errors.Is(readErr, errImportFinished) {
			return readErr
		}
	}
	if err != nil {
		return err
	}
	if generation := response.Mark.GetGeneration(); generation == 0 || m.generation != 0 && m.generation != generation {
		return errImportFinished
	}
	m.state, m.generation, m.shardVersion = response.Mark.CloneVT(), response.Mark.Generation, response.Version
	return nil
}

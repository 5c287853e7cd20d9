package txntable

import (
	"sync"
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// Applied is a replica's Table. One task applies entries to it, and any task may use the other methods.
type Applied struct {
	// IsPartial means that the table may lack some partitions of its shard. Their decisions may then lack their results.
	IsPartial bool

	table *Table
	// current is no newer than any snapshot of the store that is opened from now on.
	current atomic.Pointer[Revision]

	mu          sync.Mutex
	subscribers map[*statepb.TxnIntent]func()
}

// Revision is the immutable state of a table from one log index until the next Revision.
type Revision struct {
	table *Table
	index ids.Index
	next  atomic.Pointer[Revision]
}

// NewApplied only reads table, which may be nil.
func NewApplied(table *Table) *Applied {
	a := &Applied{table: table.CopyRange(keys.Range{})}
	a.current.Store(&Revision{table: a.table.Clone()})
	return a
}

// ApplyEntry applies the encoded changes of the entry at index, around applyRows, which makes its rows visible.
func (a *Applied) ApplyEntry(changes []byte, index ids.Index, applyRows func() error) error {
	if len(changes) == 0 {
		return applyRows()
	}
	var released []*statepb.TxnIntent
	if err := a.table.applyEncoded(changes, a.IsPartial, func(intent *statepb.TxnIntent) { released = append(released, intent) }); err != nil {
		return err
	}
	next := &Revision{table: a.table.Clone(), index: index}
	a.current.Load().next.Store(next)
	if err := applyRows(); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.current.Store(next)
	for _, intent := range released {
		if notify := a.subscribers[intent]; notify != nil {
			delete(a.subscribers, intent)
			notify()
		}
	}
	return nil
}

// CloneTable returns a table that the caller may change. Only the applying task may call it.
func (a *Applied) CloneTable() *Table { return a.table.Clone() }

// GetTable returns the latest state, which must be neither changed nor cloned. a may be nil.
func (a *Applied) GetTable() *Table {
	if a == nil {
		return nil
	}
	return a.current.Load().table
}

// GetRevision must precede the opening of the snapshot whose index goes to Revision.GetTableAt.
func (a *Applied) GetRevision() *Revision { return a.current.Load() }

// GetTableAt returns the table that matches the rows at index. A read needs exactly that one: with an
// earlier table it would miss a lock, and with a later one it would miss the writes of a released lock.
func (r *Revision) GetTableAt(index ids.Index) *Table {
	for next := r.next.Load(); next != nil && next.index <= index; next = r.next.Load() {
		r = next
	}
	return r.table
}

// Subscribe returns false if the table lacks the intent of holder. Otherwise notify, which must not block, replaces
// any earlier subscriber. It runs if this replica applies the release, which a split or a snapshot prevents.
func (a *Applied) Subscribe(holder *pb.LockHolder, notify func()) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	intent := a.GetTable().FindIntent(holder.Participant.Key, holder.Attempt.ID())
	if intent == nil {
		return false
	}
	if a.subscribers == nil {
		a.subscribers = map[*statepb.TxnIntent]func(){}
	}
	a.subscribers[intent] = notify
	return true
}

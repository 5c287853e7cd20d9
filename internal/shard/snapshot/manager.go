// Package snapshot copies a store to a member that the log cannot catch up.
//
//	sender                       receiver
//	offer            ------->    checks that it needs one, and has a free slot
//	opens a Stream   <-------    accept
//	offer with files ------->
//	chunk            <------>    pull, a window at a time, paced
//	offer with more  ------->    (the next round, pulled in the same way)
//	                 <-------    end, once the store is installed or refused
//
// The sender offers the files in rounds, and reads them just ahead of the pulls.
// It writes nothing, and so waits for no overloaded disk.
//
// Any message may be lost, repeated or reordered: the sender repeats its offer,
// the receiver repeats its pulls, and either gives up after a silence. A failed
// transfer leaves no file, and the leader starts another.
package snapshot

import (
	"cmp"
	"errors"
	"hash/crc32"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const (
	chunkBytes = 256 << 10
	// A transfer's window grows by what it has written in one repeatInterval, so a sender that rarely gets its
	// core sends much in each turn. A node's transfers share maxWindowChunks, which fit the sender's queue.
	minWindowChunks = 16
	maxWindowChunks = 96
	// Beside requests it starts at pacedWindowChunks, because on a slow link they queue behind the whole window.
	pacedWindowChunks = 2
	// repeatInterval is the period of repeated offers and pulls.
	repeatInterval = 250 * time.Millisecond
	// maxSilentIntervals without a message from the other end fail a transfer.
	maxSilentIntervals = 20
	maxIncoming        = 4
)

var (
	errClosed  = errors.New("snapshot transfer canceled")
	errTimeout = errors.New("snapshot transfer timed out")
	errBusy    = errors.New("too many incoming snapshots")

	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Options configures a Manager.
type Options struct {
	Runtime env.Runtime
	Logger  *slog.Logger
	FS      vfs.FS
	Layout  catalog.Layout
	// BytesPerSecond caps each incoming transfer. Below that, the requests at both ends set the rate.
	BytesPerSecond int64
	// MemoryBytes is shared by the outgoing streams. Zero sets no limit.
	MemoryBytes int64
	Send        func(to ids.NodeID, message *peerpb.SnapshotMessage)
	// VerifyFile keeps a receiver from installing a damaged table.
	VerifyFile func(path string, spans []keys.Span) error
	// CheckOffer returns why the node refuses a snapshot. It sees the offer
	// without files, then with them.
	CheckOffer func(*peerpb.SnapshotOffer) error
	// HasSpareSpace reports whether the disk could take byteCount more, and stay far from full.
	HasSpareSpace func(byteCount int64) bool
	// Install takes the durable store with the given name. If done gets an
	// error, the store must be closed, and the Manager deletes it.
	Install func(from ids.NodeID, offer *peerpb.SnapshotOffer, name string, done func(error))
}

// Manager runs a node's transfers, each on its own queue. It is safe for concurrent use.
type Manager struct {
	options Options
	steps   stepQueue
	memory  streamMemory
	delays  delayMonitor

	mu        sync.Mutex
	transfers map[uint64]*Transfer
	// finished holds the last message of recent incoming transfers, which also answers a late offer.
	finished      []*peerpb.SnapshotMessage
	incomingCount int
	onIdle        func() // set by Close
}

// NewManager returns a Manager with no transfers.
func NewManager(options Options) *Manager {
	return &Manager{
		options: options, steps: stepQueue{runtime: options.Runtime, yielder: options.Runtime.NewYielder()},
		memory: streamMemory{limitBytes: cmp.Or(options.MemoryBytes, math.MaxInt32)}, transfers: make(map[uint64]*Transfer),
	}
}

// Stream is the store that one transfer sends; see storage.FileStream.
type Stream interface {
	GetIndex() ids.Index
	PrepareFiles(maxTableBytes int) (files []storage.StreamedFile, isLast bool, err error)
	ReadContent(buffer []byte) error
	Close()
}

// Source opens a Stream once the receiver has accepted the offer.
type Source func(mayCopyTables bool, opened func(Stream, error))

// Send offers a snapshot to a node. done runs once, from a task.
func (m *Manager) Send(to ids.NodeID, offer *peerpb.SnapshotOffer, source Source, done func(error)) *Transfer {
	t := m.newTransfer(m.options.Runtime.Uint64()|1, to, offer)
	t.end = &sender{Transfer: t, openStream: source, done: done}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.onIdle != nil {
		m.options.Runtime.Go(func() { done(errClosed) })
		t.isFinished = true
		return t
	}
	m.transfers[t.id] = t
	t.post(t.tick)
	return t
}

// Receive handles a message from another node. It does not retain one with a chunk.
func (m *Manager) Receive(from ids.NodeID, message *peerpb.SnapshotMessage) {
	m.mu.Lock()
	t := m.transfers[message.TransferId]
	var end *peerpb.SnapshotMessage
	if t == nil {
		end = m.findEndLocked(message.TransferId)
	}
	isNew := t == nil && message.Offer != nil && len(message.Offer.Files) == 0 && m.onIdle == nil && end == nil
	if isNew && m.incomingCount < maxIncoming {
		t = m.newTransfer(message.TransferId, from, message.Offer)
		t.end = &receiver{Transfer: t}
		m.transfers[t.id] = t
		m.incomingCount++
		t.post(t.tick)
	}
	m.mu.Unlock()

	switch {
	case t != nil:
		if message.Chunk != nil {
			message = &peerpb.SnapshotMessage{Chunk: cloneChunk(message.Chunk)}
		}
		if message.Offer != nil && t.isInTask.Load() { // The sender would take the receiver for dead, and start again.
			t.send(&peerpb.SnapshotMessage{})
		}
		t.post(func() { t.receive(message) })
	case message.End != nil:
	case end != nil:
		m.options.Send(from, end)
	case isNew:
		m.options.Send(from, newEndMessage(message.TransferId, errBusy))
	default:
		m.options.Send(from, newEndMessage(message.TransferId, errClosed))
	}
}

func (m *Manager) findEndLocked(transferID uint64) *peerpb.SnapshotMessage {
	for _, end := range m.finished {
		if end.TransferId == transferID {
			return end
		}
	}
	return nil
}

func newEndMessage(transferID uint64, result error) *peerpb.SnapshotMessage {
	message := &peerpb.SnapshotMessage{TransferId: transferID, End: &peerpb.SnapshotEnd{}}
	if result != nil {
		message.End.Error = result.Error()
	}
	return message
}

// GetIncomingCount returns the number of snapshots that are offered or arriving.
func (m *Manager) GetIncomingCount() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.incomingCount
}

func (m *Manager) newTransfer(id uint64, peer ids.NodeID, offer *peerpb.SnapshotOffer) *Transfer {
	return &Transfer{
		Options: &m.options, manager: m, queue: env.NewQueue(m.options.Runtime), id: id, peer: peer, offer: offer,
		initialRank: newRank(offer, m.options.Runtime.Elapsed()),
	}
}

func (m *Manager) remove(t *Transfer) {
	const maxFinished = 256
	m.mu.Lock()
	delete(m.transfers, t.id)
	if _, isIncoming := t.end.(*receiver); isIncoming {
		m.incomingCount--
		m.finished = append(m.finished[max(len(m.finished)-maxFinished, 0):], newEndMessage(t.id, t.result))
	}
	onIdle := m.onIdle
	isIdle := len(m.transfers) == 0
	m.mu.Unlock()
	if onIdle != nil && isIdle {
		onIdle()
	}
}

// Close cancels every transfer, and runs done when all have ended.
func (m *Manager) Close(done func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.onIdle = done
	if len(m.transfers) == 0 {
		m.options.Runtime.Go(done)
	}
	for _, id := range slices.Sorted(maps.Keys(m.transfers)) {
		m.transfers[id].Cancel()
	}
}

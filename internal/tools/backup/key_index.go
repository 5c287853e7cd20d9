package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// keyStatus is the result of the last line that an import has handled for a key.
// The key journal stores these values.
type keyStatus byte

const (
	keyUnseen keyStatus = iota
	// keyOwned means that the import wrote keyState.version. Only that version may be replaced.
	keyOwned
	// keyEqual and keyDiffering mean that the key had a record that is not provably the import's.
	// Only an absent key equals an expired line.
	keyEqual
	keyDiffering
	// keyMissing means that the key was absent, and that a client may have deleted it.
	keyMissing
)

func (s keyStatus) isOmitted() bool { return s >= keyDiffering }

// keyState is what an import knows about a key.
type keyState struct {
	status keyStatus
	// version and expiryMicros describe the key's last known record. Zero is none.
	version      uint64
	expiryMicros int64
	// isPending means that the line of the current chunk is not handled yet.
	isPending bool
	// sentVersion, unless zero, is the Version of a load of that line whose outcome is unknown.
	sentVersion uint64
}

const keyStateBytes = 26

func (s keyState) appendTo(buffer []byte) []byte {
	var pendingFlag byte
	if s.isPending {
		pendingFlag = 1
	}
	buffer = append(buffer, byte(s.status), pendingFlag)
	for _, field := range [...]uint64{s.version, uint64(s.expiryMicros), s.sentVersion} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return buffer
}

func decodeKeyState(data []byte) (keyState, error) {
	if len(data) != keyStateBytes {
		return keyState{}, fmt.Errorf("a key's state has %d bytes; expected %d", len(data), keyStateBytes)
	}
	return keyState{
		status: keyStatus(data[0]), isPending: data[1] != 0, version: binary.LittleEndian.Uint64(data[2:]),
		expiryMicros: int64(binary.LittleEndian.Uint64(data[10:])), sentVersion: binary.LittleEndian.Uint64(data[18:]),
	}, nil
}

// keyIndex maps keys to their states, in the temporary directory so that memory stays bounded.
type keyIndex struct {
	directory string
	database  *pebble.DB
	// health ends at the first background error. Pebble repeats a failed flush indefinitely, and stalls writes meanwhile.
	health  context.Context
	fail    context.CancelCauseFunc
	writers sync.WaitGroup
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newKeyIndex() (*keyIndex, error) {
	directory, err := os.MkdirTemp("", "splitkv-import-")
	if err != nil {
		return nil, err
	}
	index := &keyIndex{directory: directory}
	index.health, index.fail = context.WithCancelCause(context.Background())
	options := &pebble.Options{
		DisableWAL: true, MemTableSize: 16 << 20, MemTableStopWritesThreshold: 4, CacheSize: 128 << 20,
		Logger: quietLogger{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{
			BackgroundError: index.fail, DataCorruption: func(info pebble.DataCorruptionInfo) { index.fail(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	if index.database, err = pebble.Open(directory, options); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return index, nil
}

// readStates sets the state of each of lines, which ascend by key.
func (i *keyIndex) readStates(lines []*importLine) error {
	iterator, err := i.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	for index := 0; err == nil && index < len(lines); index++ {
		if iterator.SeekPrefixGE([]byte(lines[index].Key)) {
			lines[index].state, err = decodeKeyState(iterator.Value())
		} else {
			err = iterator.Error()
		}
	}
	return errors.Join(err, iterator.Close())
}

func (i *keyIndex) applyBatch(ctx context.Context, batch *pebble.Batch) error {
	result := make(chan error, 1)
	i.writers.Go(func() { result <- i.database.Apply(batch, pebble.NoSync) })
	select {
	case err := <-result:
		return errors.Join(err, ctx.Err())
	case <-i.health.Done():
		return fmt.Errorf("write the index of imported keys: %w", context.Cause(i.health))
	}
}

// visitOmitted visits, in order, the keys whose status is omitted.
func (i *keyIndex) visitOmitted(ctx context.Context, visit func(key string, status keyStatus)) error {
	iterator, err := i.database.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.First(); err == nil && iterator.Valid(); iterator.Next() {
		var state keyState
		if state, err = decodeKeyState(iterator.Value()); state.status.isOmitted() {
			visit(string(iterator.Key()), state.status)
		}
		err = errors.Join(err, ctx.Err())
	}
	return errors.Join(err, iterator.Close())
}

func (i *keyIndex) close() {
	if i.health.Err() == nil { // Close would wait for a stalled write.
		i.writers.Wait()
		_ = i.database.Close()
	}
	_ = os.RemoveAll(i.directory)
}

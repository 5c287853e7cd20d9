package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

const (
	markerKeyPrefix = "\x00unfinished-restore/"
	// Version 3 adds GuardID. A release without it would not find the marks, and so would load every key again.
	restoreMarkerVersion    = 3
	minRestoreMarkerVersion = 2
	minRestoreLoadTimeout   = 5 * time.Second
)

var errMarkerLost = fmt.Errorf("the restore of this backup is %w", ErrInUse)

// markerValue is the JSON value of the key that exists while a restore is unfinished.
type markerValue struct {
	FormatVersion int `json:"format_version"`
	// Owner identifies the only run that may write.
	Owner             string `json:"owner"`
	HasMaxLoadTimeout bool   `json:"has_max_load_timeout"`
	// LoadID names the marks of the records. It is empty until the idempotency results are restored.
	LoadID string `json:"load_id"`
	// GuardID is the big-endian restore_id of the shards' write guards. A marker of v0.5.0 has none.
	GuardID []byte `json:"guard_id,omitempty"`
	// RecoveryEpoch is the recoveryCheck.startEpoch of the first run.
	RecoveryEpoch uint64 `json:"recovery_epoch,omitempty"`
	// Archive is set if the backup is a state of one.
	Archive *archivedState `json:"archive,omitempty"`
}

// restoreMarker is one run's hold on that key. It bounds how long the run's loads can apply, so that a
// successor can wait for them; the timeout starts short to keep that wait short. It is safe for concurrent use.
type restoreMarker struct {
	store Store
	key   string

	mutex   sync.Mutex
	value   markerValue
	version uint64 // zero if the key is absent
}

func (m *restoreMarker) readValue(ctx context.Context) error {
	return visitRecords(ctx, m.store, []string{m.key}, func(record client.Record) error {
		m.version = record.Version
		if m.version == 0 {
			return nil
		}
		if json.Unmarshal(record.Value, &m.value) != nil || m.value.FormatVersion < minRestoreMarkerVersion || m.value.FormatVersion > restoreMarkerVersion {
			return fmt.Errorf("%w: another release began this restore; finish it with that release", ErrResumeMismatch)
		}
		return nil
	})
}

// updateValue changes the marker, unless another run has. With pastExpiry, it deletes it.
func (m *restoreMarker) updateValue(ctx context.Context, expiry time.Time, update func(*markerValue)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value := m.value
	update(&value)
	encoded, _ := json.Marshal(value) // cannot fail
	return repeatWhileOverloaded(ctx, func() error {
		results, err := m.store.LoadEach(ctx, []client.Record{{Key: m.key, Value: encoded, ExpiresAt: expiry}}, []uint64{m.version})
		if err != nil {
			return err
		}
		if results[0].Outcome != pb.Outcome_OUTCOME_APPLIED {
			return errMarkerLost
		}
		m.value, m.version = value, results[0].Version
		return nil
	})
}

func (m *restoreMarker) takeOwnership(ctx context.Context) error {
	return m.updateValue(ctx, time.Time{}, func(value *markerValue) { value.FormatVersion, value.Owner = restoreMarkerVersion, rand.Text() })
}

func (m *restoreMarker) getValue() markerValue {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.value
}

func (m *restoreMarker) getLoadTimeout() time.Duration {
	if m.getValue().HasMaxLoadTimeout {
		return maxLoadTimeout
	}
	return minRestoreLoadTimeout
}

func (m *restoreMarker) extendLoadTimeout(ctx context.Context) error {
	return m.updateValue(ctx, time.Time{}, func(value *markerValue) { value.HasMaxLoadTimeout = true })
}

// checkOwnership fails once a successor has begun to wait.
func (m *restoreMarker) checkOwnership(ctx context.Context) error {
	records, err := m.store.BatchGet(ctx, m.key)
	if err != nil {
		return err
	}
	var current markerValue
	if json.Unmarshal(records[0].Value, &current) != nil || current.Owner != m.getValue().Owner {
		return errMarkerLost
	}
	return nil
}

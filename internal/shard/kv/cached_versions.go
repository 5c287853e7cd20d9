package kv

import (
	"cmp"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/versioncache"
	"github.com/finchline/splitkv/internal/storage"
)

// More than maxCachedLoadRowCount rows of one version are a load's. They would displace the rows of
// every shard, so they only clear those of their own.
const maxCachedLoadRowCount = 512

// CacheVersions puts effects, as storage.AppendEffect encodes them, into versions.
// It must return before their entry counts as applied.
func CacheVersions(versions *versioncache.Namespace, effects []byte) error {
	if !versions.IsOpen() {
		return nil
	}
	var decodeErr error
	var lastVersion ids.Version
	repeatCount := 0
	batch := make([]versioncache.Effect, 0, versioncache.BatchKeyCount)
	err := storage.RangeEffects(effects, func(storeKey, row []byte) {
		if repeatCount == maxCachedLoadRowCount {
			return
		}
		stored, err := decodeRecord(row)
		if err != nil {
			decodeErr = err
		}
		if repeatCount++; stored.version != lastVersion || !stored.isPresent() {
			lastVersion, repeatCount = stored.version, 0
		}
		if len(batch) == cap(batch) {
			versions.Put(batch)
			batch = batch[:0]
		}
		batch = append(batch, versioncache.Effect{
			Key: versions.PrepareKey(storeKey), Header: versioncache.Header{Version: stored.version, Expiry: stored.expiry},
		})
	}, func(keys.Span) { versions.Clear() })
	if versions.Put(batch); repeatCount == maxCachedLoadRowCount {
		versions.Clear()
	}
	return cmp.Or(err, decodeErr)
}

// CachedVersions spares a fetch the rows of conditions that hold. Its zero value spares none.
type CachedVersions struct {
	Namespace *versioncache.Namespace
	// LogTime is that of an applied entry.
	LogTime ids.Timestamp
}

// resolveTargets sets the operand of each target whose condition the cached version meets, to a record
// without its value. Only a conflict would return that value, and the condition can fail only if the
// record has expired or been replaced by then, when evaluation does not use this one.
func (c CachedVersions) resolveTargets(targets []fetchTarget, operands []record) {
	if !c.Namespace.IsOpen() {
		return
	}
	var cacheKeys [versioncache.BatchKeyCount]versioncache.Key
	for batch := range slices.Chunk(targets, len(cacheKeys)) {
		for index := range batch {
			if !batch[index].needsValue() {
				cacheKeys[index] = c.Namespace.PrepareKey(batch[index].storeKey)
			}
		}
		for index := range batch {
			if target := &batch[index]; !target.needsValue() {
				header, found := cacheKeys[index].Get()
				operands[index] = record{version: header.Version, expiry: header.Expiry}
				target.isResolved = found && target.condition.isMetBy(operands[index].asOf(c.LogTime))
			}
		}
		operands = operands[len(batch):]
	}
}

func (t *fetchTarget) needsValue() bool {
	return t.condition == nil || t.condition.kind == pb.Condition_KIND_VALUE_EQUALS
}

package kv

import (
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"weak"

	"github.com/finchline/splitkv/internal/flow/budget"
)

// generationSeparator stands between two encoded generations. No write has client ID
// zero, so a release that does not know the separator takes it for an empty session.
var generationSeparator = appendResult(nil, clientID{}, 0, storedResult{})

// measureGeneration returns the length of the first generation of an encoded table. Earlier releases
// wrote no separator, so a generation ends before the first result that is out of generation.encode's order.
func measureGeneration(data []byte) (byteCount int, err error) {
	var lastClient clientID
	var lastWatermark, lastSequence uint64
	for d := (decoder{data: data}); len(d.data) > 0; byteCount = len(data) - len(d.data) {
		client, watermark, stored := d.readStoredResult()
		if d.err != nil {
			return 0, d.err
		}
		order := compareClients(client, lastClient)
		if byteCount > 0 && (order < 0 || order == 0 && (watermark != lastWatermark || stored.sequence <= lastSequence)) {
			break
		}
		lastClient, lastWatermark, lastSequence = client, watermark, stored.sequence
	}
	return byteCount, nil
}

// decodedGenerations interns generations by the digest of their encoding. Each child of a split stores
// the generations that it inherited, and shares them again after a restart or a snapshot.
var decodedGenerations = struct {
	sync.Mutex
	byDigest map[[sha256.Size]byte]weak.Pointer[generation]
}{byDigest: map[[sha256.Size]byte]weak.Pointer[generation]{}}

// decodeGeneration returns a shared generation. data must not be empty.
func decodeGeneration(data []byte) (*generation, error) {
	digest := sha256.Sum256(data)
	decodedGenerations.Lock()
	defer decodedGenerations.Unlock()
	if g := decodedGenerations.byDigest[digest].Value(); g != nil {
		return g, nil
	}
	var table RetryTable
	if err := table.Apply(data, 0); err != nil {
		return nil, err
	}
	g := table.generations[0]
	g.share()
	maps.DeleteFunc(decodedGenerations.byDigest, func(_ [sha256.Size]byte, pointer weak.Pointer[generation]) bool { return pointer.Value() == nil })
	decodedGenerations.byDigest[digest] = weak.Make(g)
	return g, nil
}

// sharedCharges charges a shared generation to a pool once, however many tables hold it.
// There are several pools only if one process runs several nodes.
type sharedCharges struct {
	mutex  sync.Mutex
	byPool map[*budget.Pool]sharedCharge
}

type sharedCharge struct {
	account        *budget.Account
	referenceCount int
}

// addReferences releases references if count is negative.
func (g *generation) addReferences(pool *budget.Pool, count int) {
	g.charges.mutex.Lock()
	defer g.charges.mutex.Unlock()
	charge := g.charges.byPool[pool]
	if charge.account == nil {
		charge.account = pool.NewAccount()
	}
	charge.referenceCount += count
	charge.account.Set(min(charge.referenceCount, 1) * g.byteCount)
	g.charges.byPool[pool] = charge
}

// RetryAccount charges one replica's retry table to a pool. Only GetLimitBytes is safe for concurrent use.
type RetryAccount struct {
	pool   *budget.Pool
	own    *budget.Account
	shared []*generation
}

// NewRetryAccount returns an empty account.
func NewRetryAccount(pool *budget.Pool) *RetryAccount {
	return &RetryAccount{pool: pool, own: pool.NewAccount()}
}

// ChargeTable replaces the charge by that for table.
func (a *RetryAccount) ChargeTable(table *RetryTable) {
	a.own.Set(table.ownBytes)
	shared := table.listSharedGenerations()
	if slices.Equal(shared, a.shared) {
		return
	}
	for _, g := range shared {
		g.addReferences(a.pool, 1)
	}
	for _, g := range a.shared {
		g.addReferences(a.pool, -1)
	}
	a.shared = slices.Clone(shared)
}

// GetLimitBytes returns the limit for the part of the table that is not shared.
func (a *RetryAccount) GetLimitBytes() int { return a.own.GetLimitBytes() }

// Close releases the charge. ChargeTable must not follow it.
func (a *RetryAccount) Close() { a.ChargeTable(&RetryTable{}) }

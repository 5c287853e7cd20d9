package kv

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/prefetch"
)

const (
	minOverlayCapacity = 16
	// maxIdleOverlayCapacity effects take about half a MiB.
	maxIdleOverlayCapacity = 4096
)

// overlaySeed affects only the chain that a key joins, never a result.
var overlaySeed = maphash.MakeSeed()

// keyHash is a key's hash in every overlay, so that it is computed before the ordered step.
type keyHash uint64

func hashKey(key []byte) hashedKey { return hashedKey{key, keyHash(maphash.Bytes(overlaySeed, key))} }

// overlay holds the leader's own effects that a fetched row may not reflect,
// so that writes to a hot key pipeline without waiting to be applied.
//
// Effects leave in the order in which they came, so they are numbered and kept
// in a ring. Each hash chain runs from newer to older numbers, and ends at the
// first released one. A release therefore needs no lookup and no deletion,
// as it would in a map.
type overlay struct {
	// ring holds the effects numbered from first up to end, at their number
	// modulo its length. Both lengths are powers of two.
	ring       []overlayEffect
	chains     []effectNumber
	first, end effectNumber
	// deletedRanges, in log order, hide the fetched rows of the keys that have no effect.
	deletedRanges []deletedRange
	// loads are disjoint. Each is older than the effects of its keys in ring, and newer than deletedRanges.
	loads []overlayLoad
}

type deletedRange struct {
	keys.Range
	index ids.Index
}

// effectNumber counts an overlay's effects from 1, so zero is always released.
type effectNumber uint64

type overlayEffect struct {
	hashedKey
	older effectNumber // the next in its chain
	index ids.Index
	record
}

func newOverlay() overlay {
	o := overlay{first: 1, end: 1}
	o.resize(minOverlayCapacity)
	return o
}

func (o *overlay) isEmpty() bool { return o.first == o.end && len(o.deletedRanges)+len(o.loads) == 0 }

func (o *overlay) getEffect(number effectNumber) *overlayEffect {
	return &o.ring[int(number)&(len(o.ring)-1)]
}

func (o *overlay) getChain(hash keyHash) *effectNumber {
	return &o.chains[hash&keyHash(len(o.chains)-1)]
}

// prefetchNewest starts to load the effect that findLink reads first.
func (o *overlay) prefetchNewest(hash keyHash) {
	if number := *o.getChain(hash); number >= o.first {
		prefetch.Object(o.getEffect(number))
	}
}

// findLink returns the link to key's newest effect, or nil if it has none.
func (o *overlay) findLink(key hashedKey) *effectNumber {
	for link := o.getChain(key.hash); *link >= o.first; {
		effect := o.getEffect(*link)
		if effect.hash == key.hash && bytes.Equal(effect.key, key.key) {
			return link
		}
		link = &effect.older
	}
	return nil
}

// put records the effect of the entry at index. key and the record's value
// must never change, because the overlay keeps them without a copy.
func (o *overlay) put(index ids.Index, key hashedKey, r record) {
	if int(o.end-o.first) == len(o.ring) {
		o.resize(2 * len(o.ring))
	}
	effect := o.getEffect(o.end)
	effect.hashedKey, effect.index, effect.record = key, index, r
	o.linkEffect(o.end)
	o.end++
}

// linkEffect unlinks the key's previous effect, so that a hot key lengthens no chain.
func (o *overlay) linkEffect(number effectNumber) {
	effect := o.getEffect(number)
	if link := o.findLink(effect.hashedKey); link != nil {
		*link = o.getEffect(*link).older
	}
	chain := o.getChain(effect.hash)
	effect.older, *chain = *chain, number
}

func (o *overlay) resize(capacity int) {
	previous := *o
	o.ring, o.chains = make([]overlayEffect, capacity), make([]effectNumber, 4*capacity)
	for number := o.first; number < o.end; number++ {
		*o.getEffect(number) = *previous.getEffect(number)
		o.linkEffect(number)
	}
}

// get returns the newest record of key, given the one that was fetched.
func (o *overlay) get(key hashedKey, fetched *record) record {
	if link := o.findLink(key); link != nil {
		return o.getEffect(*link).record
	}
	if loaded := o.findLoaded(key.key); loaded.isPresent() {
		return loaded
	}
	for index := range o.deletedRanges {
		if o.deletedRanges[index].Contains(key.key) {
			return record{}
		}
	}
	return *fetched
}

// iterateRange yields the effects of the keys in r, including replaced ones.
func (o *overlay) iterateRange(r keys.Range) iter.Seq[*overlayEffect] {
	o.expandLoads(r)
	return func(yield func(*overlayEffect) bool) {
		for number := o.first; number < o.end; number++ {
			if effect := o.getEffect(number); r.Contains(effect.key) && !yield(effect) {
				return
			}
		}
	}
}

// deleteRange records that the entry at index deletes r, whose bounds must never change.
func (o *overlay) deleteRange(index ids.Index, r keys.Range) {
	for effect := range o.iterateRange(r) {
		effect.record = record{}
	}
	o.deletedRanges = append(o.deletedRanges, deletedRange{r, index})
}

func (o *overlay) has(key []byte) bool {
	return o.findLink(hashKey(key)) != nil || o.findLoaded(key).isPresent()
}

func (o *overlay) release(through ids.Index) {
	o.deletedRanges = slices.DeleteFunc(o.deletedRanges, func(r deletedRange) bool { return r.index <= through })
	o.loads = slices.DeleteFunc(o.loads, func(load overlayLoad) bool { return load.index <= through })
	for ; o.first < o.end && o.getEffect(o.first).index <= through; o.first++ {
		*o.getEffect(o.first) = overlayEffect{} // frees the request's memory
	}
	if len(o.ring) > maxIdleOverlayCapacity && o.end-o.first <= minOverlayCapacity {
		o.resize(maxIdleOverlayCapacity)
	}
}

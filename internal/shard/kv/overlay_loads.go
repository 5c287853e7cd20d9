package kv

import (
	"bytes"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// overlayLoad stands for an effect of each of its ascending records.
type overlayLoad struct {
	keys.Range
	records []*pb.Record
	version ids.Version
	index   ids.Index
}

// tryPutLoad is a put of each of records, which must never change, unless their range has an effect.
func (o *overlay) tryPutLoad(index ids.Index, records []*pb.Record, version ids.Version) bool {
	load := overlayLoad{getLoadedRange(records), records, version, index}
	for range o.iterateRange(load.Range) {
		return false
	}
	o.loads = append(o.loads, load)
	return true
}

// findLoaded returns an absent record if no load has key.
func (o *overlay) findLoaded(key []byte) record {
	if len(o.loads) == 0 { // This is inlined.
		return record{}
	}
	return o.searchLoads(key)
}

func (o *overlay) searchLoads(key []byte) record {
	for _, load := range o.loads {
		if !load.Contains(key) {
			continue
		}
		if index, found := slices.BinarySearchFunc(load.records, key, func(r *pb.Record, key []byte) int { return bytes.Compare(r.Key, key) }); found {
			return newLoadedRecord(load.records[index], load.version)
		}
	}
	return record{}
}

// expandLoads moves the loads that overlap r into the ring. They stay there until all that precedes them is
// released, which does no harm: any later write of their keys becomes an effect too.
func (o *overlay) expandLoads(r keys.Range) {
	o.loads = slices.DeleteFunc(o.loads, func(load overlayLoad) bool {
		if !load.Overlaps(r) {
			return false
		}
		for _, loaded := range load.records {
			if key := hashKey(loaded.Key); o.findLink(key) == nil {
				o.put(load.index, key, newLoadedRecord(loaded, load.version))
			}
		}
		return true
	})
}

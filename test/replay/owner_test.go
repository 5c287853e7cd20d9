package replay

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/finchline/splitkv/client"
)

const (
	ownerCount, ownedPartitionCount, slotCount = 96, 4, 5
	// counterSlot holds a number, and the other slots the values of makeValue.
	counterSlot = 0
	// ownerTimeout outlasts every fault, so that no write ends as unknown.
	ownerTimeout = 90 * time.Second
)

func formatOwnerPrefix(owner int) string { return fmt.Sprintf("o%02d/", owner) }

// formatOwnedPartition takes the index of a partition among those of all owners.
func formatOwnedPartition(index int) string {
	return fmt.Sprint(formatOwnerPrefix(index/ownedPartitionCount), index%ownedPartitionCount, "#")
}

// slotState is zero for an absent key.
type slotState struct {
	version uint64
	value   string
}

func newSlotState(record client.Record) slotState {
	return slotState{record.Version, string(record.Value)}
}

func (s slotState) String() string {
	return fmt.Sprintf("{version %d, %d bytes %.8q}", s.version, len(s.value), s.value)
}

type partitionState [slotCount]slotState

var digestSeed = maphash.MakeSeed()

func (s *partitionState) computeDigest() uint64 { return maphash.Comparable(digestSeed, *s) }

// transition is a state of a partition, with the call that caused it.
type transition struct {
	digest     uint64
	call       string
	start, end time.Duration
}

// owner is the only writer of its keys, so it can predict every answer.
type owner struct {
	*run
	index      int
	partitions [ownedPartitionCount]partitionState
	logs       [ownedPartitionCount][]transition
	// staleVersions has an earlier version of each key, which a stale cache would still accept.
	staleVersions [ownedPartitionCount][slotCount]uint64
	callName      string
	callStart     time.Duration
	callCounts    map[string]int
}

func newOwner(r *run, index int) *owner {
	o := &owner{run: r, index: index, callCounts: map[string]int{}}
	for partition := range o.logs {
		o.logs[partition] = []transition{{digest: o.partitions[partition].computeDigest()}}
	}
	return o
}

type ownedKey struct{ partition, slot int }

func chooseOwnedKey() ownedKey { return ownedKey{rand.IntN(ownedPartitionCount), rand.IntN(slotCount)} }

func (o *owner) formatKey(key ownedKey) string {
	return formatOwnedPartition(o.index*ownedPartitionCount+key.partition) + strconv.Itoa(key.slot)
}

// parseOwnedKey returns the index of the key's partition among those of all owners.
func parseOwnedKey(key string) (partition, slot int) {
	owner, _ := strconv.Atoi(key[1:3])
	return owner*ownedPartitionCount + int(key[4]-'0'), int(key[6] - '0')
}

func (o *owner) getState(key ownedKey) slotState { return o.partitions[key.partition][key.slot] }

func (o *owner) setState(key ownedKey, state slotState) {
	if old := o.getState(key); old.version != 0 && old != state {
		o.staleVersions[key.partition][key.slot] = old.version
	}
	if stale := o.staleVersions[key.partition][key.slot]; state.version != 0 && state.version <= stale {
		o.reportf("%s has version %d after %d", o.formatKey(key), state.version, stale)
	}
	o.partitions[key.partition][key.slot] = state
}

func (o *owner) logTransitions() {
	for partition, log := range o.logs {
		if digest := o.partitions[partition].computeDigest(); digest != log[len(log)-1].digest {
			o.logs[partition] = append(log, transition{digest, o.callName, o.callStart, getTime()})
		}
	}
}

func (o *owner) reportf(format string, arguments ...any) {
	o.t.Errorf("owner %d, call from %v to %v: %s", o.index, o.callStart, getTime(), fmt.Sprintf(format, arguments...))
}

// call repeats send while it is rejected. It returns the record of a conflict, or nil.
func (o *owner) call(name string, send func(context.Context, *client.Client) error) *client.Record {
	ctx, cancel := context.WithTimeout(o.t.Context(), ownerTimeout)
	defer cancel()
	for o.callName, o.callStart = name, getTime(); ; time.Sleep(50 * time.Millisecond) {
		err := send(ctx, chooseOne(o.clients...))
		if failure, isConflict := errors.AsType[*client.ConflictError](err); isConflict {
			o.callCounts[name]++
			return &failure.Current
		} else if err == nil {
			o.callCounts[name]++
			return nil
		} else if failure, isRejected := errors.AsType[*client.RejectedError](err); !isRejected || failure.Reason == client.ReasonInvalid || ctx.Err() != nil {
			o.reportf("%s: %v", name, err)
			return nil
		}
	}
}

// chooseCondition also returns whether the condition holds.
func (o *owner) chooseCondition(key ownedKey) (client.Option, bool) {
	state, stale := o.getState(key), o.staleVersions[key.partition][key.slot]
	switch rand.IntN(10) {
	case 0:
		return client.IfAbsent(), state.version == 0
	case 1:
		return client.IfPresent(), state.version != 0
	case 2:
		return client.IfValue([]byte(state.value)), state.version != 0
	case 3:
		return client.IfVersion(stale), stale == state.version
	}
	return client.IfVersion(state.version), true
}

// chooseMutation returns the key's next value, or nil for a deletion.
func (o *owner) chooseMutation(key ownedKey, options ...client.Option) (client.Op, []byte) {
	if rand.IntN(8) == 0 {
		return client.OpDelete(o.formatKey(key), options...), nil
	} else if key.slot == counterSlot {
		counter, _ := strconv.Atoi(o.getState(key).value)
		return client.OpIncrement(o.formatKey(key), 1, options...), []byte(strconv.Itoa(counter + 1))
	}
	value := makeValue(writeID(o.lastWriteID.Add(1)))
	return client.OpPut(o.formatKey(key), value, options...), value
}

// writeKeys changes one key in each of partitionCount partitions.
func (o *owner) writeKeys(partitionCount int) {
	var operations []client.Op
	values, failingKeys := map[ownedKey][]byte{}, map[string]slotState{}
	for _, partition := range rand.Perm(ownedPartitionCount)[:partitionCount] {
		key, options := ownedKey{partition, rand.IntN(slotCount)}, []client.Option{}
		if condition, holds := o.chooseCondition(key); rand.IntN(5) > 0 {
			if options = append(options, condition); !holds {
				failingKeys[o.formatKey(key)] = o.getState(key)
			}
		}
		operation, value := o.chooseMutation(key, options...)
		operations, values[key] = append(operations, operation), value
	}
	var result client.Result
	current := o.call(fmt.Sprint("write of ", partitionCount), func(ctx context.Context, kv *client.Client) (err error) {
		result, err = kv.Txn(ctx, operations)
		return err
	})
	if current != nil {
		if expected, fails := failingKeys[current.Key]; !fails || expected != newSlotState(*current) {
			o.reportf("conflict with %s %v, expected one of %v", current.Key, newSlotState(*current), failingKeys)
		}
		return
	} else if len(failingKeys) > 0 {
		o.reportf("applied at version %d, expected a conflict with one of %v", result.Version, failingKeys)
	}
	for key, value := range values {
		if value == nil {
			o.setState(key, slotState{})
		} else {
			o.setState(key, slotState{result.Version, string(value)})
		}
	}
	o.logTransitions()
}

// holdUntilExpiry leaves no record with a TTL behind.
func (o *owner) holdUntilExpiry() {
	key, ttl := ownedKey{rand.IntN(ownedPartitionCount), 1 + rand.IntN(slotCount-1)}, time.Duration(chooseOne(1, 30, 300))*time.Millisecond
	var version uint64
	put := func(value string, option client.Option) *client.Record {
		return o.call("hold", func(ctx context.Context, kv *client.Client) (err error) {
			version, err = kv.Put(ctx, o.formatKey(key), []byte(value), option)
			return err
		})
	}
	put("held", client.WithTTL(ttl))
	held, earliestExpiry := slotState{version, "held"}, o.callStart+ttl
	o.setState(key, held)
	o.logTransitions()
	for current := put("sold", client.IfAbsent()); current != nil && !o.t.Failed(); current = put("sold", client.IfAbsent()) {
		if newSlotState(*current) != held || o.callStart > earliestExpiry+ownerTimeout {
			o.reportf("conflict with %v, expected the hold %v until %v", newSlotState(*current), held, earliestExpiry)
		}
		time.Sleep(rand.N(ttl))
	}
	if getTime() < earliestExpiry {
		o.reportf("the hold of %s ended before %v", o.formatKey(key), earliestExpiry)
	}
	o.callStart = earliestExpiry
	for _, state := range []slotState{{}, {version, "sold"}} {
		o.setState(key, state)
		o.logTransitions()
	}
}

func (o *owner) deleteRange() {
	first, second := o.formatKey(chooseOwnedKey()), o.formatKey(chooseOwnedKey())
	start, end := min(first, second), max(first, second)+"\x00"
	o.call("range delete", func(ctx context.Context, kv *client.Client) error {
		_, err := kv.DeleteRange(ctx, start, end)
		return err
	})
	for _, key := range listOwnedKeys() {
		if name := o.formatKey(key); start <= name && name < end {
			o.setState(key, slotState{})
		}
	}
	o.logTransitions()
}

func listOwnedKeys() (keys []ownedKey) {
	for index := range ownedPartitionCount * slotCount {
		keys = append(keys, ownedKey{index / slotCount, index % slotCount})
	}
	return keys
}

func (o *owner) scanKeys() (partitions [ownedPartitionCount]partitionState) {
	o.call("scan", func(ctx context.Context, kv *client.Client) error {
		clear(partitions[:])
		for record, err := range kv.Scan(ctx, formatOwnerPrefix(o.index), client.PrefixEnd(formatOwnerPrefix(o.index))) {
			if err != nil {
				return err
			}
			partition, slot := parseOwnedKey(record.Key)
			partitions[partition%ownedPartitionCount][slot] = newSlotState(record)
		}
		return nil
	})
	return partitions
}

func (o *owner) checkScan() {
	if actual := o.scanKeys(); actual != o.partitions {
		o.reportf("the scan returned %v, expected %v", actual, o.partitions)
	}
}

func (o *owner) checkGet() {
	key := chooseOwnedKey()
	o.call("get", func(ctx context.Context, kv *client.Client) error {
		records, err := kv.BatchGet(ctx, o.formatKey(key))
		if err == nil && newSlotState(records[0]) != o.getState(key) {
			o.reportf("%s is %v, expected %v", records[0].Key, newSlotState(records[0]), o.getState(key))
		}
		return err
	})
}

func (o *owner) runOperation() {
	switch choice := rand.IntN(100); {
	case choice < 62:
		o.writeKeys(1)
	case choice < 72:
		o.writeKeys(2 + rand.IntN(ownedPartitionCount-1))
	case choice < 74:
		o.holdUntilExpiry()
	case choice < 78:
		o.deleteRange()
	case choice < 95:
		o.checkGet()
	default:
		o.checkScan()
	}
}

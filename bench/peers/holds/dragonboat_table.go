package main

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/lni/dragonboat/v4/statemachine"

	"github.com/finchline/splitkv/internal/platform/prefetch"
)

const seatsPerBlock = 8192

type seat struct {
	expiryNanos uint64
	record      [recordBytes]byte
}

// seatSlot is free if number is zero. Seats are numbered from 1.
type seatSlot struct{ hash, number uint32 }

// seatTable is Dragonboat's state machine. It holds no pointer for each seat, so the garbage
// collector skips it. A Go map in place of slots would take a core at a million holds a second.
type seatTable struct {
	// The nil interface supplies the methods for reads and snapshots, which nothing calls.
	statemachine.IStateMachine
	seed maphash.Seed
	// slots is an open-addressing index that never grows.
	slots     []seatSlot
	blocks    []*[seatsPerBlock]seat
	seatCount uint32
	hashes    []uint64 // of the current entry
}

func newSeatTable(maxSeatCount int) *seatTable {
	slots := make([]seatSlot, 1<<bits.Len(uint(2*maxSeatCount)))
	clear(slots) // takes the page faults before the trial
	return &seatTable{seed: maphash.MakeSeed(), slots: slots}
}

func (s *seatTable) getSeat(number uint32) *seat {
	return &s.blocks[(number-1)/seatsPerBlock][(number-1)%seatsPerBlock]
}

func (s *seatTable) getSlot(index uint64) *seatSlot { return &s.slots[index&uint64(len(s.slots)-1)] }

func (s *seatTable) findOrAddSeat(hash uint64, key [keyBytes]byte) *seat {
	for index := hash >> 32; ; index++ {
		switch slot := s.getSlot(index); {
		case slot.number == 0:
			if s.seatCount%seatsPerBlock == 0 {
				s.blocks = append(s.blocks, new([seatsPerBlock]seat))
			}
			s.seatCount++
			*slot = seatSlot{uint32(hash), s.seatCount}
			return s.getSeat(slot.number)
		case slot.hash == uint32(hash) && [keyBytes]byte(s.getSeat(slot.number).record[:]) == key:
			return s.getSeat(slot.number)
		}
	}
}

func (s *seatTable) Update(entry statemachine.Entry) (statemachine.Result, error) {
	nowNanos, records := binary.LittleEndian.Uint64(entry.Cmd), entry.Cmd[8:]
	s.hashes = s.hashes[:0]
	for record := range slices.Chunk(records, recordBytes) {
		hash := maphash.Bytes(s.seed, record[:keyBytes])
		prefetch.Value(s.getSlot(hash >> 32))
		s.hashes = append(s.hashes, hash)
	}
	answers := make([]byte, 0, len(records)/8)
	for index, hash := range s.hashes {
		record := records[index*recordBytes:]
		if current := s.findOrAddSeat(hash, [keyBytes]byte(record)); current.expiryNanos > nowNanos {
			answers = append(append(answers, answerConflict), current.record[keyBytes:]...)
		} else {
			*current = seat{nowNanos + uint64(holdTTL), [recordBytes]byte(record)}
			answers = append(answers, answerApplied)
		}
	}
	return statemachine.Result{Data: answers}, nil
}

package main

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	keyBytes    = len("seat/123#1234567890123")
	valueBytes  = 104
	recordBytes = keyBytes + valueBytes
	holdTTL     = 10 * time.Minute
	// Every contentionPeriod-th hold competes for one of hotSeatCount seats,
	// which are replaced after roundHoldCount holds. The others take a new seat.
	contentionPeriod = 10
	hotSeatCount     = 8
	roundHoldCount   = 100_000
)

// holdID is a request's index in the schedule, and determines its key and value.
type holdID uint64

// getHotSeat returns the index of the hot seat that id competes for, if any.
func (id holdID) getHotSeat() (index uint64, isHot bool) {
	return uint64(id/roundHoldCount*hotSeatCount + id/contentionPeriod%hotSeatCount), id%contentionPeriod == 0
}

// appendRecord appends the key, then the value.
func (id holdID) appendRecord(buffer []byte) []byte {
	seat := uint64(id)
	if index, isHot := id.getHotSeat(); isHot {
		seat = ^index
	}
	// An odd multiplier permutes the seats, so that keys arrive in no order.
	var number [8]byte
	var digits [16]byte
	binary.BigEndian.PutUint64(number[:], seat*0x9e3779b97f4a7c15)
	hex.Encode(digits[:], number[:])
	buffer = append(append(append(append(buffer, "seat/"...), digits[:3]...), '#'), digits[3:]...)
	return id.appendValue(buffer)
}

// appendValue appends id, then bytes that do not compress.
func (id holdID) appendValue(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(id))
	source := rand.NewPCG(uint64(id), uint64(id))
	for range valueBytes/8 - 1 {
		buffer = binary.LittleEndian.AppendUint64(buffer, source.Uint64())
	}
	return buffer
}

// holderChecker has, for each hot seat, 1 plus the ID of the holder in the first answer.
type holderChecker []atomic.Uint64

func newHolderChecker(holdCount int) holderChecker {
	return make(holderChecker, (holdCount/roundHoldCount+1)*hotSeatCount)
}

// checkAnswer verifies that no seat has two holders. conflictingValue is nil if the hold applied.
func (c holderChecker) checkAnswer(id holdID, conflictingValue []byte) error {
	seat, isHot := id.getHotSeat()
	holder := id
	if conflictingValue != nil {
		if len(conflictingValue) == valueBytes {
			holder = holdID(binary.LittleEndian.Uint64(conflictingValue))
		}
		holderSeat, isHolderHot := holder.getHotSeat()
		if holder == id || !isHot || !isHolderHot || holderSeat != seat ||
			!bytes.Equal(conflictingValue, holder.appendValue(make([]byte, 0, valueBytes))) {
			return fmt.Errorf("hold %d conflicted with value %x, which no other hold of its seat wrote", id, conflictingValue)
		}
	}
	if !isHot || c[seat].Load() == uint64(holder)+1 {
		return nil
	}
	if c[seat].CompareAndSwap(0, uint64(holder)+1); c[seat].Load() != uint64(holder)+1 {
		return fmt.Errorf("holds %d and %d have the same seat", holder, c[seat].Load()-1)
	}
	return nil
}

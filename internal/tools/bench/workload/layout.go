package workload

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// GeneratorCount is the number of Generators in a Sale.
const GeneratorCount = 8

const (
	sectionCount         = 1024
	sectionsPerGenerator = sectionCount / GeneratorCount
	countersPerSection   = 16
	seatsPerRow          = 32
	seatsPerSection      = 64 * seatsPerRow

	// hotPartition puts keys in one partition, in the middle of the sale.
	hotPartition = "0200/hot#"
	// tailPrefix sorts after every section.
	tailPrefix = "tail/"
	// The order multipliers are inverses modulo 2^32. They scatter a section's
	// new keys among its old ones.
	orderMultiplier, orderInverse = 0x9e3779b1, 0x0e8b2f51
)

type table uint8

const (
	cartTable table = iota
	counterTable
	orderTable
	seatTable
	tableCount
)

var tableNames = [tableCount]string{"/cart/", "/counter/", "/order/", "/seat#"}

// address names a key by its generator and its index in that generator's table.
type address struct {
	generator int
	table     table
	index     int
}

// layout maps addresses to keys and back. A key is the prefix, a section, a
// table name and an offset, such as e42/000/01f3/seat#000000c1. Every
// section has all tables, so a split by load also divides the data.
type layout struct {
	prefix          string
	mix             *Mix
	cartsPerSection int
}

func (l *layout) getSectionSize(t table) int {
	return [tableCount]int{l.cartsPerSection, countersPerSection, 0, seatsPerSection}[t]
}

func (l *layout) getMaxKeyBytes() int {
	return len(l.prefix) + len(hotPartition) + 4 + len("/counter/") + 8
}

// locateKey returns the section and the offset of a key.
func (l *layout) locateKey(a address) (section int, offset uint32) {
	switch {
	case a.table != orderTable:
		size := l.getSectionSize(a.table)
		return a.index/size*GeneratorCount + a.generator, uint32(a.index % size)
	case l.mix.hasMonotonicOrders:
		return sectionCount - 1, uint32(a.index*GeneratorCount + a.generator)
	default:
		return a.index%sectionsPerGenerator*GeneratorCount + a.generator, uint32(a.index/sectionsPerGenerator) * orderMultiplier
	}
}

func (l *layout) appendKey(buffer []byte, a address) []byte {
	section, offset := l.locateKey(a)
	buffer = append(buffer, l.prefix...)
	if l.mix.hasHotPartition && a.table != cartTable {
		buffer = append(buffer, hotPartition...)
	} else if l.mix.hasMonotonicOrders && a.table == orderTable {
		buffer = append(buffer, tailPrefix...)
	}
	var digits [6]byte
	binary.BigEndian.PutUint16(digits[:], uint16(section))
	binary.BigEndian.PutUint32(digits[2:], offset)
	buffer = append(hex.AppendEncode(buffer, digits[:2]), tableNames[a.table]...)
	return hex.AppendEncode(buffer, digits[2:])
}

// parseKey is the inverse of appendKey.
func (l *layout) parseKey(key []byte) (a address, isValid bool) {
	for t, name := range tableNames {
		start := len(key) - 8 - len(name) - 4
		if start < 0 || string(key[start+4:len(key)-8]) != name {
			continue
		}
		// Malformed digits fail the comparison below.
		var digits [6]byte
		_, _ = hex.Decode(digits[:2], key[start:start+4])
		_, _ = hex.Decode(digits[2:], key[len(key)-8:])
		section, offset := int(binary.BigEndian.Uint16(digits[:])), binary.BigEndian.Uint32(digits[2:])
		a = address{generator: section % GeneratorCount, table: table(t)}
		switch {
		case a.table != orderTable:
			a.index = section/GeneratorCount*l.getSectionSize(a.table) + int(offset)
		case l.mix.hasMonotonicOrders:
			a.generator, a.index = int(offset%GeneratorCount), int(offset/GeneratorCount)
		default:
			a.index = int(offset*orderInverse)*sectionsPerGenerator + section/GeneratorCount
		}
		var buffer [96]byte
		return a, section < sectionCount && bytes.Equal(l.appendKey(buffer[:0], a), key)
	}
	return address{}, false
}

// getSectionStart returns a partition boundary before every key of a section.
func (l *layout) getSectionStart(section int) []byte {
	return fmt.Appendf(nil, "%s%04x", l.prefix, section)
}

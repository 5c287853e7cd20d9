package workload

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

// EndOperation checks the response to operation, which arrived at end or
// earlier, and adds any violation to the sale's report.
func (g *Generator) EndOperation(operation *Operation, response *pb.Response, end time.Duration) {
	isWrite := operation.Request.IsWrite()
	switch outcome := response.Outcome; {
	case outcome == pb.Outcome_OUTCOME_REJECTED, outcome == pb.Outcome_OUTCOME_UNKNOWN && !isWrite:
		g.endWithoutEffect(operation, end)
	case outcome == pb.Outcome_OUTCOME_UNKNOWN:
		g.endUnknown(operation)
	default:
		var isWellFormed bool
		switch {
		case outcome == pb.Outcome_OUTCOME_APPLIED && isWrite:
			isWellFormed = g.endApplied(operation, response, end)
		case outcome == pb.Outcome_OUTCOME_APPLIED && operation.Request.Get != nil:
			isWellFormed = g.endGet(operation, response, end)
			if g.sale.options.Mix.readsBeforeWrites && operation.Next == nil {
				operation.Next = g.beginOrder()
			}
		case outcome == pb.Outcome_OUTCOME_APPLIED:
			isWellFormed = g.endRowScan(operation, response, end)
		case outcome == pb.Outcome_OUTCOME_CONFLICT && isWrite:
			isWellFormed = g.endConflict(operation, response.Current, end)
		}
		if !isWellFormed {
			g.sale.options.Report.Add(operation.Request.FirstKey(), newCorruptAnswer(response))
			if isWrite {
				g.endUnknown(operation)
			} else {
				g.endWithoutEffect(operation, end)
			}
		}
	}
}

func newCorruptAnswer(answer fmt.Stringer) *checker.Violation {
	return &checker.Violation{
		Kind:   checker.CorruptAnswer,
		Detail: fmt.Sprintf("malformed answer, or a key or value that was never written: %.400s", answer),
	}
}

func (g *Generator) reportViolation(t table, index int, violation *checker.Violation) {
	if violation != nil {
		g.sale.options.Report.Add(g.makeKey(t, index), violation)
	}
}

func (g *Generator) endWithoutEffect(operation *Operation, end time.Duration) {
	for t, access := range operation.iterateAccesses {
		g.reportViolation(t, access.Key, g.getRegisters(t).EndWithoutEffect(access, end))
	}
	if t := operation.address.table; t == orderTable {
		g.orders.EndRefused(operation.address.index)
	} else if t == counterTable && operation.Request.IsWrite() {
		g.counters[operation.address.index].EndRefused()
	}
}

func (g *Generator) endUnknown(operation *Operation) {
	for t, access := range operation.iterateAccesses {
		g.reportViolation(t, access.Key, g.getRegisters(t).EndUnknown(access))
	}
}

// The remaining end methods change nothing if the response is not well formed.

func (g *Generator) endApplied(operation *Operation, response *pb.Response, end time.Duration) (isWellFormed bool) {
	t, index, version := operation.address.table, operation.address.index, ids.Version(response.Version)
	if version == 0 || t == counterTable && len(response.Counters) != 1 {
		return false
	}
	for t, access := range operation.iterateAccesses {
		g.reportViolation(t, access.Key, g.getRegisters(t).EndApplied(access, version, end))
	}
	switch t {
	case orderTable:
		g.orders.EndApplied(index, version)
	case counterTable:
		g.reportViolation(t, index, g.counters[index].EndApplied(operation.floor,
			checker.Count{Value: response.Counters[0], Version: version}))
	default:
	}
	return true
}

func (g *Generator) endConflict(operation *Operation, current *pb.Record, end time.Duration) (isWellFormed bool) {
	failed := slices.IndexFunc(operation.Request.Txn.Conditions, func(c *pb.Condition) bool {
		return bytes.Equal(c.Key, current.GetKey())
	})
	record, isValid := parseRecord(current)
	if failed < 0 || !isValid {
		return false
	}
	if operation.address.table == orderTable { // The order has the first condition, and no access.
		if failed--; failed < 0 {
			g.reportViolation(orderTable, operation.address.index, g.orders.EndConflict())
		} else {
			g.orders.EndRefused(operation.address.index)
		}
	}
	for index, access := range operation.accesses {
		t := operation.getAccessTable(index)
		if index == failed {
			g.reportViolation(t, access.Key, g.getRegisters(t).EndObserved(access, record, end))
		} else {
			g.reportViolation(t, access.Key, g.getRegisters(t).EndWithoutEffect(access, end))
		}
	}
	return true
}

func (g *Generator) endGet(operation *Operation, response *pb.Response, end time.Duration) (isWellFormed bool) {
	if len(response.Records) != 1 {
		return false
	}
	t, index, found := operation.address.table, operation.address.index, response.Records[0]
	if found.GetVersion() != 0 && !bytes.Equal(found.Key, operation.Request.FirstKey()) {
		return false
	}
	if t == counterTable {
		count, isValid := parseCount(found)
		if isValid {
			g.reportViolation(t, index, g.counters[index].EndRead(operation.floor, count))
		}
		return isValid
	}
	record, isValid := parseRecord(found)
	if isValid {
		g.reportViolation(t, index, g.getRegisters(t).EndObserved(operation.accesses[0], record, end))
		if g.sale.options.Mix.readsBeforeWrites && g.carts.CanBegin(index) {
			operation.Next = g.beginRegisterWrite(t, index, 1, checker.Write{IfVersion: record.Version, Stamp: g.allocateStamp()}, valueBytes, end)
		}
	}
	return isValid
}

// endRowScan takes each seat that the page covers and omits as absent.
func (g *Generator) endRowScan(operation *Operation, response *pb.Response, end time.Duration) (isWellFormed bool) {
	var records [seatsPerRow]checker.Record
	previous := -1
	for _, found := range response.Records {
		seat, isValidKey := g.sale.layout.parseKey(found.GetKey())
		record, isValid := parseRecord(found)
		offset := seat.index - operation.address.index
		if !isValidKey || !isValid || seat.generator != g.id || seat.table != seatTable ||
			offset <= previous || offset >= seatsPerRow {
			return false
		}
		records[offset], previous = record, offset
	}
	for offset, access := range operation.accesses {
		if len(response.NextStart) == 0 || bytes.Compare(g.makeKey(seatTable, access.Key), response.NextStart) < 0 {
			g.reportViolation(seatTable, access.Key, g.seats.EndObserved(access, records[offset], end))
		} else {
			g.reportViolation(seatTable, access.Key, g.seats.EndWithoutEffect(access, end))
		}
	}
	return true
}

func parseRecord(found *pb.Record) (record checker.Record, isValid bool) {
	if found.GetVersion() == 0 {
		return checker.Record{}, len(found.GetValue()) == 0
	}
	stamp, isValid := parseValue(found.Key, found.Value)
	return checker.Record{Version: ids.Version(found.Version), Stamp: stamp}, isValid
}

func parseCount(found *pb.Record) (count checker.Count, isValid bool) {
	if found.GetVersion() == 0 {
		return checker.Count{}, len(found.GetValue()) == 0
	}
	value, err := strconv.ParseInt(string(found.Value), 10, 64)
	return checker.Count{Value: value, Version: ids.Version(found.Version)}, err == nil
}

package workload

import (
	"fmt"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

// checkoutLimit says which bounded counter a checkout increments.
type checkoutLimit int

const (
	noLimit checkoutLimit = iota
	accountLimit
	// saleLimit is one counter for all generators, as for general admission.
	saleLimit
)

// checkoutTables are those of the registers that a checkout writes: seats in two sections, and a cart as the account's order list.
var checkoutTables = [...]table{seatTable, seatTable, cartTable}

// checkout is the keys that one transaction writes beside its order, each in a partition of its own.
type checkout struct {
	registers [len(checkoutTables)]int32
	counter   int16
	isBegun   bool
}

func (o *Operation) getAccessTable(index int) table {
	if o.address.table == orderTable {
		return checkoutTables[index]
	}
	return o.address.table
}

func (o *Operation) iterateAccesses(yield func(table, checker.Access) bool) {
	for index, access := range o.accesses {
		if !yield(o.getAccessTable(index), access) {
			return
		}
	}
}

// beginCheckout sells seats again at their last known versions, so the sale never sells out. It returns nil if the keys drawn are busy.
func (g *Generator) beginCheckout(now time.Duration) *Operation {
	contends := g.random.Float64() < g.sale.options.Mix.seatContention
	drawn := checkout{counter: int16(g.counterSkew.drawIndex(g.random, now)), isBegun: true}
	for index, attempt := 0, 0; index < len(checkoutTables); attempt++ {
		if attempt == maxDrawCount {
			return nil
		}
		key, registers := g.drawSeat(attempt, now), g.seats
		if checkoutTables[index] == cartTable {
			key, registers = g.drawIndex(&g.cartSkew, attempt, now), g.carts
		} else if index > 0 && key/seatsPerSection == int(drawn.registers[0])/seatsPerSection {
			continue
		}
		if registers.CanBegin(key) && (contends || !registers.IsChanging(key)) {
			drawn.registers[index], index, attempt = int32(key), index+1, -1
		}
	}
	order := g.orders.BeginInsert()
	g.checkouts = append(append(g.checkouts, make([]checkout, order-len(g.checkouts))...), drawn)
	operation := g.newTxn(orderTable, order, 1+len(checkoutTables))
	g.addWrite(operation, operation.address, checker.Write{Stamp: initialStamp}, valueBytes)
	for index, t := range checkoutTables {
		key := int(drawn.registers[index])
		write := checker.Write{IfVersion: g.getRegisters(t).GetState(key).Version, Stamp: g.allocateStamp()}
		g.addWrite(operation, address{g.id, t, key}, write, valueBytes)
		operation.accesses = append(operation.accesses, g.getRegisters(t).BeginWrite(key, write, now))
	}
	if counter, hasCounter := g.findCheckoutCounter(drawn); hasCounter {
		increment := &pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: g.sale.layout.appendKey(nil, counter), Delta: 1, Max: &counterLimit}
		operation.Request.Txn.Mutations = append(operation.Request.Txn.Mutations, increment)
	}
	return operation
}

func (g *Generator) findCheckoutCounter(c checkout) (_ address, hasCounter bool) {
	if limit := g.sale.options.Mix.checkoutLimit; limit != accountLimit {
		return address{table: counterTable}, limit == saleLimit
	}
	return address{g.id, counterTable, int(c.counter)}, true
}

// checkoutAudit compares the final orders with the final seats, carts and counters. It needs no
// answers, so it also covers the checkouts whose outcome is unknown. It is safe for concurrent use.
type checkoutAudit struct {
	sale  *Sale
	mutex sync.Mutex
	rows  map[address]auditedRow
}

// auditedRow has a counter's value, or a register's version.
type auditedRow struct{ stored, ordered int64 }

// newCheckoutAudit returns nil if the mix has no checkouts.
func (s *Sale) newCheckoutAudit() *checkoutAudit {
	if s.options.Mix.checkouts == 0 {
		return nil
	}
	return &checkoutAudit{sale: s, rows: map[address]auditedRow{}}
}

func (a *checkoutAudit) addRow(key address, record checker.Record, count checker.Count) {
	if key.table == cartTable && record.Stamp == initialStamp {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch g := a.sale.Generators[key.generator]; {
	case key.table == counterTable:
		a.rows[key] = auditedRow{count.Value, a.rows[key].ordered}
	case key.table != orderTable:
		a.rows[key] = auditedRow{int64(record.Version), a.rows[key].ordered}
	case key.index < len(g.checkouts) && g.checkouts[key.index].isBegun:
		for index, t := range checkoutTables {
			register := address{g.id, t, int(g.checkouts[key.index].registers[index])}
			a.rows[register] = auditedRow{a.rows[register].stored, max(a.rows[register].ordered, int64(record.Version))}
		}
		if counter, hasCounter := g.findCheckoutCounter(g.checkouts[key.index]); hasCounter {
			a.rows[counter] = auditedRow{a.rows[counter].stored, a.rows[counter].ordered + 1}
		}
	}
}

func (a *checkoutAudit) reportMismatches() {
	for key, row := range a.rows {
		if row.stored == row.ordered {
			continue
		}
		format := "the record has version %d, but its last order has version %d"
		if key.table == counterTable {
			format = "the counter is %d, but %d orders include it"
		}
		a.sale.options.Report.Add(a.sale.layout.appendKey(nil, key),
			&checker.Violation{Kind: checker.PartialCheckout, Detail: fmt.Sprintf(format, row.stored, row.ordered)})
	}
}

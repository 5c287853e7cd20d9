package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

const (
	holdTTL = 5 * time.Second
	// A mass expiry is spread over this period, so that it spans a cutover.
	massExpiryPeriod = time.Second
	// A busy key is drawn again: first by the skew, then uniformly.
	skewedDrawCount, maxDrawCount = 4, 16
)

// holdSizes has a mean of 2.9 seats.
var holdSizes = [...]int{1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 5, 6, 7, 8}

var counterLimit int64 = math.MaxInt64 / 2

// Generator makes the requests on one share of a sale's keys, and checks their
// answers. It is not safe for concurrent use.
type Generator struct {
	sale *Sale
	id   int
	// source is held by value, so that it shares no cache line with another generator's.
	source    rand.PCG
	random    *rand.Rand
	lastStamp checker.Stamp
	released  []*operationBlock
	// minReleasedCount is the least length of released since it was trimmed.
	releaseCount, minReleasedCount int

	carts, seats *checker.Registers
	counters     []checker.Counter
	orders       checker.Inserts
	// checkouts is indexed like orders, and may be shorter.
	checkouts []checkout

	cartSkew, counterSkew, seatRowSkew skew
	// These are drawn ahead, so that the checker's state of each is in the cache at its turn.
	nextCart, nextSeat int
}

func newGenerator(sale *Sale, id int) *Generator {
	mix := &sale.options.Mix
	g := &Generator{
		sale:      sale,
		id:        id,
		source:    *rand.NewPCG(sale.options.Seed, uint64(id)),
		lastStamp: initialStamp,
		carts:     checker.NewRegisters(sectionsPerGenerator*sale.layout.cartsPerSection, false),
		counters:  make([]checker.Counter, sectionsPerGenerator*countersPerSection),
	}
	g.random = rand.New(&g.source)
	seatCount := sectionsPerGenerator * seatsPerSection
	if mix.seats+mix.checkouts == 0 {
		seatCount = seatsPerRow
	} else if mix.seatRowCount > 0 {
		seatCount = mix.seatRowCount * seatsPerRow
	}
	g.seats = checker.NewRegisters(seatCount, true)
	g.cartSkew = newSkew(g.carts.GetKeyCount(), mix.motion, g.random)
	g.counterSkew = newSkew(len(g.counters), mix.motion, g.random)
	g.seatRowSkew = newSkew(seatCount/seatsPerRow, mix.motion, g.random)
	g.drawCart(0, 0)
	g.drawSeat(0, 0)
	return g
}

// BeginOperation returns the next request, which must be sent at now or later
// and passed to EndOperation once.
func (g *Generator) BeginOperation(now time.Duration) *Operation {
	mix := &g.sale.options.Mix
	var operation *Operation
	draw := g.random.IntN(mix.getTotalWeight())
	isDrawn := func(weight int) bool {
		draw -= weight
		return draw < 0
	}
	// When every key drawn is busy, a kind of request that needs no idle key
	// takes over, so that the offered rate holds.
	switch {
	case isDrawn(mix.gets):
		operation = g.beginGet(now)
	case isDrawn(mix.seatMaps):
		operation = g.beginSeatMap(now)
	case isDrawn(mix.counters):
		return g.beginIncrement(now)
	case isDrawn(mix.checkouts):
		operation = g.beginCheckout(now)
	case isDrawn(mix.orders):
		return g.beginOrder()
	default:
		if isDrawn(mix.seats) {
			operation = g.beginSeatWrite(now)
		} else {
			operation = g.beginCartWrite(now)
		}
		if operation == nil {
			return g.beginOrder()
		}
	}
	switch {
	case operation != nil:
		return operation
	case mix.checkouts > 0:
		return g.beginOrder()
	}
	return g.beginCounterGet(now)
}

func (g *Generator) drawIndex(s *skew, attempt int, now time.Duration) int {
	if attempt < skewedDrawCount {
		return s.drawIndex(g.random, now)
	}
	return g.random.IntN(s.size)
}

func (g *Generator) drawCart(attempt int, now time.Duration) (cart int) {
	if cart = g.drawIndex(&g.cartSkew, attempt, now); attempt < skewedDrawCount {
		g.carts.PrefetchKey(cart)
		cart, g.nextCart = g.nextCart, cart
	}
	return cart
}

func (g *Generator) drawSeat(attempt int, now time.Duration) (seat int) {
	if seat = g.drawIndex(&g.seatRowSkew, attempt, now)*seatsPerRow + g.random.IntN(seatsPerRow); attempt < skewedDrawCount {
		g.seats.PrefetchKey(seat)
		seat, g.nextSeat = g.nextSeat, seat
	}
	return seat
}

func (g *Generator) allocateStamp() checker.Stamp {
	g.lastStamp++
	return g.lastStamp
}

func (g *Generator) beginCartWrite(now time.Duration) *Operation {
	mix := &g.sale.options.Mix
	contends := g.random.Float64() < mix.cartContention
	for attempt := range maxDrawCount {
		cart := g.drawCart(attempt, now)
		if !g.carts.CanBegin(cart) || g.carts.IsChanging(cart) && !contends {
			continue
		}
		size := valueBytes
		if g.random.Float64() < mix.largeValueShare {
			size = maxLargeValueBytes >> g.random.IntN(7)
		}
		write := checker.Write{IfVersion: g.carts.GetState(cart).Version, Stamp: g.allocateStamp()}
		return g.beginRegisterWrite(cartTable, cart, 1, write, size, now)
	}
	return nil
}

// beginSeatWrite holds the seat drawn if it looks free, and otherwise buys or
// releases it. So the sale never sells out, at any rate or duration.
func (g *Generator) beginSeatWrite(now time.Duration) *Operation {
	mix := &g.sale.options.Mix
	contends := g.random.Float64() < mix.seatContention
	isBeforeMassExpiry := mix.hasMassExpiry && now < g.sale.massExpiryTime
	for attempt := range maxDrawCount {
		first := g.drawSeat(attempt, now)
		if !g.seats.CanBegin(first) || g.seats.IsChanging(first) && !contends {
			continue
		}
		state := g.seats.GetState(first)
		if contends || state.MayBeAbsent(now) {
			write := checker.Write{Stamp: g.allocateStamp(), TTL: holdTTL}
			if isBeforeMassExpiry {
				expiry := g.sale.massExpiryTime + time.Duration(g.random.Int64N(int64(massExpiryPeriod)))
				write.TTL = (expiry - now).Truncate(time.Millisecond) + time.Millisecond
			}
			count := g.countAdjacentSeats(first, holdSizes[g.random.IntN(len(holdSizes))], func(seat int) bool {
				return contends || !g.seats.IsChanging(seat) && g.seats.GetState(seat).MayBeAbsent(now)
			})
			return g.beginRegisterWrite(seatTable, first, count, write, valueBytes, now)
		}
		if isBeforeMassExpiry {
			continue
		}
		isSameHold := func(seat int) bool { return !g.seats.IsChanging(seat) && g.seats.GetState(seat).Record == state.Record }
		for first%seatsPerRow > 0 && g.seats.CanBegin(first-1) && isSameHold(first-1) {
			first--
		}
		write := checker.Write{IfVersion: state.Version}
		if state.Expiry != (checker.Expiry{}) && g.random.IntN(2) == 0 {
			write.Stamp = g.allocateStamp()
		}
		return g.beginRegisterWrite(seatTable, first, g.countAdjacentSeats(first, seatsPerRow, isSameHold),
			write, valueBytes, now)
	}
	return nil
}

// countAdjacentSeats counts up to limit seats of a row, from first on, that
// admit a request and match.
func (g *Generator) countAdjacentSeats(first, limit int, matches func(seat int) bool) int {
	count := 0
	for count < min(limit, seatsPerRow-first%seatsPerRow) && g.seats.CanBegin(first+count) && matches(first+count) {
		count++
	}
	return count
}

func (g *Generator) beginRegisterWrite(t table, first, count int, write checker.Write, size int, now time.Duration) *Operation {
	operation := g.newWrite(t, first, count, write, size)
	for index := range count {
		operation.accesses = append(operation.accesses, g.getRegisters(t).BeginWrite(first+index, write, now))
	}
	return operation
}

func (g *Generator) beginOrder() *Operation {
	return g.newWrite(orderTable, g.orders.BeginInsert(), 1, checker.Write{Stamp: initialStamp}, valueBytes)
}

func (g *Generator) beginIncrement(now time.Duration) *Operation {
	counter := g.counterSkew.drawIndex(g.random, now)
	operation := g.newIncrement(counter)
	operation.floor = g.counters[counter].BeginIncrement()
	return operation
}

// beginGet reads each table about as often as the mix writes it.
func (g *Generator) beginGet(now time.Duration) *Operation {
	mix := &g.sale.options.Mix
	draw := g.random.IntN(max(1, mix.counters+mix.seats+mix.carts))
	if draw < mix.counters {
		return g.beginCounterGet(now)
	}
	for attempt := range maxDrawCount {
		t, index := cartTable, 0
		if draw < mix.counters+mix.seats {
			t, index = seatTable, g.drawSeat(attempt, now)
		} else {
			index = g.drawCart(attempt, now)
		}
		if registers := g.getRegisters(t); registers.CanBegin(index) {
			operation := g.newGet(t, index)
			operation.accesses = append(operation.accesses, registers.BeginRead(index, now))
			return operation
		}
	}
	return nil
}

func (g *Generator) beginCounterGet(now time.Duration) *Operation {
	counter := g.counterSkew.drawIndex(g.random, now)
	operation := g.newGet(counterTable, counter)
	operation.floor = g.counters[counter].BeginRead()
	return operation
}

// beginSeatMap scans one row of seats.
func (g *Generator) beginSeatMap(now time.Duration) *Operation {
	for attempt := range maxDrawCount {
		first := g.drawIndex(&g.seatRowSkew, attempt, now) * seatsPerRow
		if g.countAdjacentSeats(first, seatsPerRow, func(int) bool { return true }) < seatsPerRow {
			continue
		}
		operation := g.newRowScan(first)
		operation.accesses = make([]checker.Access, seatsPerRow)
		for index := range operation.accesses {
			operation.accesses[index] = g.seats.BeginRead(first+index, now)
		}
		return operation
	}
	return nil
}

func (g *Generator) getRegisters(t table) *checker.Registers {
	if t == seatTable {
		return g.seats
	}
	return g.carts
}

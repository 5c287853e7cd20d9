// Package workload generates the requests of a ticket on-sale and passes every
// answer to the checker.
//
// A Sale's keys are spread over 1,024 sections, each with carts (preloaded, and
// updated if their version matches), counters, orders (new keys) and seats
// (held with a TTL, then bought or released). The sections are divided among a
// fixed number of Generators. A Generator is the only writer of its keys, so it
// can check them without locks, and the workload does not depend on the number
// of cores.
package workload

import (
	"fmt"
	"strings"
)

// Mix describes the traffic of a sale.
type Mix struct {
	Name string
	// HasBursts asks the driver for bursts on top of the surge.
	HasBursts bool
	// Relative frequencies of writes.
	seats, carts, counters, orders, checkouts int
	// Relative frequencies of reads, on the same scale.
	gets, seatMaps int
	// The shares of seat and cart writes that do not avoid a conflict.
	seatContention, cartContention float64
	// largeValueShare of cart values are 1 to 64 KiB.
	largeValueShare float64
	// seatRowCount limits a generator's rows of seats; zero means all.
	seatRowCount  int
	valueStyle    valueStyle
	motion        hotSpotMotion
	checkoutLimit checkoutLimit

	hasHotPartition, hasMonotonicOrders, hasMassExpiry bool
	// readsBeforeWrites makes each arrival a get, whose answer a write follows.
	readsBeforeWrites bool
}

func listMixes() []Mix {
	base := Mix{seats: 25, carts: 45, counters: 10, orders: 20, gets: 10, seatContention: 0.2, cartContention: 0.02}
	derive := func(name string, change func(*Mix)) Mix {
		mix := base
		mix.Name = name
		change(&mix)
		return mix
	}
	return []Mix{
		derive("default", func(*Mix) {}),
		{Name: "failed-holds", seats: 90, carts: 4, counters: 2, orders: 4, gets: 10, seatContention: 0.97, seatRowCount: 64},
		derive("hot-partition", func(m *Mix) { m.hasHotPartition, m.carts, m.counters, m.orders = true, 10, 40, 25 }),
		derive("moving-hot-spot", func(m *Mix) { m.motion = jumpingHotSpot }),
		{Name: "monotonic-orders", carts: 10, orders: 90, gets: 10, hasMonotonicOrders: true},
		derive("large-values", func(m *Mix) { m.largeValueShare = 0.02 }),
		derive("json-values", func(m *Mix) { m.valueStyle = jsonStyle }),
		derive("mass-expiry", func(m *Mix) { m.hasMassExpiry, m.seats, m.carts = true, 50, 20 }),
		derive("seat-maps", func(m *Mix) { m.gets, m.seatMaps = 170, 30 }),
		derive("bursts", func(m *Mix) { m.HasBursts = true }),
		{Name: "read-then-write", gets: 100, readsBeforeWrites: true},
		{Name: "seat-map-readers", seats: 10, seatMaps: 100, seatContention: 0.2},
		{Name: "orders-and-seats", seats: 44, orders: 56, gets: 10, seatContention: 0.2, hasMonotonicOrders: true},
		{Name: "sell-out", seats: 60, carts: 40, gets: 10, seatContention: 0.2, motion: slidingHotSpot},
		{Name: "hot-counter", carts: 15, counters: 85, gets: 10, hasHotPartition: true},
		{Name: "reads-only", gets: 100},
		{Name: "single-key", carts: 100},
		{Name: "checkout", checkouts: 100, gets: 5, seatMaps: 5, seatContention: 0.05, checkoutLimit: accountLimit},
		{Name: "checkout-one-counter", checkouts: 100, seatContention: 0.05, checkoutLimit: saleLimit},
		{Name: "checkout-no-counter", checkouts: 100, seatContention: 0.05},
	}
}

// ListMixNames returns the names that FindMix accepts.
func ListMixNames() []string {
	var names []string
	for _, mix := range listMixes() {
		names = append(names, mix.Name)
	}
	return names
}

// FindMix returns the mix with the given name.
func FindMix(name string) (Mix, error) {
	for _, mix := range listMixes() {
		if mix.Name == name {
			return mix, nil
		}
	}
	return Mix{}, fmt.Errorf("unknown mix %q; expected one of %s", name, strings.Join(ListMixNames(), ", "))
}

// IsPortable reports whether the mix does without TTLs and increments.
func (m Mix) IsPortable() bool { return m.seats+m.counters == 0 && m.checkoutLimit == noLimit }

// GetRequestRate returns the rate of all requests at writeRate. A mix whose
// arrivals are all reads takes writeRate as their rate.
func (m Mix) GetRequestRate(writeRate float64) float64 {
	if m.getWriteWeight() == 0 {
		return writeRate
	}
	return writeRate * float64(m.getTotalWeight()) / float64(m.getWriteWeight())
}

func (m Mix) getWriteWeight() int { return m.seats + m.carts + m.counters + m.orders + m.checkouts }
func (m Mix) getTotalWeight() int { return m.getWriteWeight() + m.gets + m.seatMaps }

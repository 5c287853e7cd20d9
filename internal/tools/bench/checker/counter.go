package checker

import "github.com/finchline/splitkv/internal/base/ids"

// Count is what an answer shows of a counter. The zero Count is an absent key.
type Count struct {
	Value   int64
	Version ids.Version
}

// Counter checks a key that starts absent and is only incremented by 1. Unlike
// a conditional put, an increment that runs twice succeeds twice, so this is
// the check of exactly-once retries.
type Counter struct {
	highest Count
	// possibleCount is the number of increments begun and not refused.
	possibleCount int64
	appliedCount  int64
	appliedSum    int64
}

// BeginRead returns the lowest count that a request that starts now may show.
func (c *Counter) BeginRead() (floor Count) { return c.highest }

// BeginIncrement is BeginRead for an increment. One whose outcome is unknown
// needs no further call.
func (c *Counter) BeginIncrement() (floor Count) {
	c.possibleCount++
	return c.highest
}

// EndRefused ends an increment that certainly had no effect.
func (c *Counter) EndRefused() { c.possibleCount-- }

// EndApplied ends an increment that was acknowledged with count.
func (c *Counter) EndApplied(floor, count Count) *Violation {
	c.appliedCount++
	c.appliedSum += count.Value
	if count.Value <= floor.Value {
		return newViolation(LostWrite, "increment returned %d, but the counter had reached %d before it began",
			count.Value, floor.Value)
	}
	if violation := c.EndRead(floor, count); violation != nil {
		return violation
	}
	if c.highest.Value < c.appliedCount {
		return newViolation(LostWrite, "%d increments were acknowledged, but the highest result is %d",
			c.appliedCount, c.highest.Value)
	}
	return nil
}

// EndRead ends a read that returned count.
func (c *Counter) EndRead(floor, count Count) *Violation {
	highest := c.highest
	if count.Value > highest.Value {
		c.highest = count
	}
	switch {
	case count.Value < floor.Value:
		return newViolation(StaleRead, "read returned %d, but the counter had reached %d before it began",
			count.Value, floor.Value)
	case count.Value > c.possibleCount:
		return newViolation(RepeatedWrite, "counter is %d, but at most %d increments can have applied",
			count.Value, c.possibleCount)
	case (count.Value > highest.Value) != (count.Version > highest.Version),
		(count.Value == highest.Value) != (count.Version == highest.Version):
		return newViolation(RepeatedVersion, "versions of %+v and %+v are not in the order of their values", highest, count)
	}
	return nil
}

// CheckFinal checks a count that was read after all other requests ended.
func (c *Counter) CheckFinal(count Count) *Violation {
	if least := max(c.appliedCount, c.highest.Value); count.Value < least {
		return newViolation(LostWrite, "final count is %d, but at least %d increments applied", count.Value, least)
	}
	if violation := c.EndRead(c.highest, count); violation != nil {
		return violation
	}
	// Without unknown outcomes the results are exactly 1 to n. This finds a
	// lost and a repeated increment that cancel out.
	if n := c.appliedCount; c.possibleCount == n && c.appliedSum != n*(n+1)/2 {
		return newViolation(RepeatedWrite, "results of %d increments sum to %d, so they are not distinct", n, c.appliedSum)
	}
	return nil
}

package workload

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

// finalState is one generator's share of the final scan.
type finalState struct {
	mutex     sync.Mutex
	generator *Generator
	present   [tableCount]checker.Bitset
	// audit is nil unless the mix has checkouts.
	audit *checkoutAudit
}

// CheckFinalState reads every row of the sale, once all operations have ended,
// and adds any violation to the report. getTime is the operations' clock.
func (s *Sale) CheckFinalState(ctx context.Context, execute Execute, getTime func() time.Duration) (rowCount int64, err error) {
	var states [GeneratorCount]finalState
	audit := s.newCheckoutAudit()
	for id := range states {
		states[id].generator, states[id].audit = s.Generators[id], audit
	}
	var total atomic.Int64
	scanStart := getTime()
	err = runChunks(ctx, func(ctx context.Context, chunk int) error {
		keyRange := s.GetRange()
		if chunk > 0 {
			keyRange.Start = s.layout.getSectionStart(chunk * sectionsPerChunk)
		}
		if chunk < chunkCount-1 {
			keyRange.End = s.layout.getSectionStart((chunk + 1) * sectionsPerChunk)
		}
		start := getTime()
		return scanRange(ctx, execute, keyRange, func(records []*pb.Record) error {
			end := getTime()
			for _, record := range records {
				a, isValid := s.layout.parseKey(record.GetKey())
				if !isValid || !states[a.generator].checkRow(a, record, start, end) {
					s.options.Report.Add(record.GetKey(), newCorruptAnswer(record))
				}
			}
			total.Add(int64(len(records)))
			start = getTime()
			return nil
		})
	})
	if err != nil {
		return 0, err
	}
	scanEnd := getTime()
	var group sync.WaitGroup
	for id := range states {
		group.Go(func() { states[id].checkAbsentKeys(scanStart, scanEnd) })
	}
	group.Wait()
	if audit != nil {
		audit.reportMismatches()
	}
	return total.Load(), nil
}

func (g *Generator) getKeyCount(t table) int {
	return [tableCount]int{g.carts.GetKeyCount(), len(g.counters), g.orders.GetKeyCount(), g.seats.GetKeyCount()}[t]
}

func (f *finalState) checkRow(a address, found *pb.Record, start, end time.Duration) (isWellFormed bool) {
	var record checker.Record
	var count checker.Count
	if a.table == counterTable {
		count, isWellFormed = parseCount(found)
	} else {
		record, isWellFormed = parseRecord(found)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if a.index >= f.generator.getKeyCount(a.table) || f.present[a.table].Contains(a.index) {
		return false
	}
	f.present[a.table].Add(a.index)
	if isWellFormed {
		f.checkKey(a.table, a.index, record, count, start, end)
	}
	if f.audit != nil {
		f.audit.addRow(a, record, count)
	}
	return isWellFormed
}

func (f *finalState) checkAbsentKeys(start, end time.Duration) {
	for t := range tableCount {
		for index := range f.generator.getKeyCount(t) {
			if !f.present[t].Contains(index) {
				f.checkKey(t, index, checker.Record{}, checker.Count{}, start, end)
			}
		}
	}
}

func (f *finalState) checkKey(t table, index int, record checker.Record, count checker.Count, start, end time.Duration) {
	switch g := f.generator; t {
	case counterTable:
		if f.audit == nil {
			g.reportViolation(t, index, g.counters[index].CheckFinal(count))
		}
	case orderTable:
		g.reportViolation(t, index, g.orders.CheckFinal(index, record.Version))
	default:
		g.reportViolation(t, index, g.getRegisters(t).CheckFinal(index, record, start, end))
	}
}

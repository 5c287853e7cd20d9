package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

// An order is written once, so at most one version of it can be right.
func TestCheckerAcceptsOnlyTheAcknowledgedVersionOfAnOrder(t *testing.T) {
	mix, report := listMixes()[0], &checker.Report{}
	sale := NewSale(Options{Prefix: "sale/", Mix: mix, Report: report})
	generator := sale.Generators[0]
	order := address{0, orderTable, generator.orders.BeginInsert()}
	generator.orders.EndApplied(order.index, 1)
	key := sale.layout.appendKey(nil, order)
	for _, version := range []uint64{1, 2} {
		record := &pb.Record{Key: key, Value: appendValue(nil, key, initialStamp, valueBytes, mix.valueStyle), Version: version}
		require.True(t, (&finalState{generator: generator}).checkRow(order, record, 0, 0))
		_, violations := report.Summarize()
		require.Len(t, violations, int(version-1))
	}
}

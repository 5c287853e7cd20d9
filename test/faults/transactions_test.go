package faults

import (
	"testing"

	"github.com/finchline/splitkv/test/harness"
)

// TestTransactionsUnderEachFault has half of the bank's keys in the parent of every split.
func TestTransactionsUnderEachFault(t *testing.T) {
	t.Parallel()
	a := startAudit(t)
	bank := harness.StartBank(t, a.kv)
	a.runSplit(splitPlan{})
	for index, f := range allFaults {
		if f.losesData && *hitCount <= int(triggerCount) { // Their repairs take long.
			continue
		}
		if index%4 == 0 {
			a.startMove()
		}
		a.runUntilHit(newRandomPlan(&f))
		bank.WaitForTransfers(20)
	}
	a.waitForRepair()
	bank.StopAndCheck()
	a.finish()
}

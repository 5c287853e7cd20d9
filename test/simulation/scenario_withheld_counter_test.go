package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// A third of the checkouts conflict in their home after the counter's prepare, which a value must not count.
func TestOverlappingIncrementsReturnOnlyExactValues(t *testing.T) {
	runTxnScenarios(t, nameVariants("in a participant", "in the home", "in both"), func(s txnScenario, variant string) {
		const checkoutCount = 150
		s.executeTxn(NewPut(homeSeat, "sold"))
		operations := make([]*TxnOperation, checkoutCount)
		for index := range operations {
			request := newAdmission(index, 1000)
			if variant == "in the home" || variant == "in both" && index%2 == 0 {
				request = addOperations(newBoundedIncrement(rightPartition, 1000), newCheckout("buyer", FormatTxnKey(homePartition, fmt.Sprint("order", index))))
			}
			if index%3 == 0 {
				addOperations(request, newCheck(pb.Condition_KIND_ABSENT, homeSeat))
			}
			s.After(time.Duration(index)*time.Millisecond/2, func() { operations[index] = s.sendTxn(s.Machines[index%len(s.Machines)], request) })
		}
		s.RunFor(200 * time.Millisecond)
		const appliedCount = checkoutCount * 2 / 3
		isReturned := map[int64]bool{}
		for index, operation := range operations {
			s.Equal(index%3 != 0, operation.IsApplied(), "%v", operation)
			if counters := operation.Response.Counters; len(counters) > 0 { // The later ones are the history's markers.
				value := counters[0]
				s.False(isReturned[value] || value > appliedCount, "the value %d is in no serial order", value)
				isReturned[value] = true
			}
		}
		if variant == "in the home" {
			s.Len(isReturned, appliedCount)
		}
		s.RunFor(time.Second)
		s.Contains(s.executeTxn(newAdmission(checkoutCount, 1000)).Counters, int64(appliedCount+1), "the contention has ended")
	})
}

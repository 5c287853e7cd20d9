package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

// minTxnCount transactions that write several partitions must apply in each run.
const minTxnCount = 50

func (h *TxnHistory) countSpanning() (count int) {
	for _, operation := range h.operations {
		if operation.IsApplied() && len(operation.markerKeys) > 1 {
			count++
		}
	}
	return count
}

func TestTransactionsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		runParallel(t, fmt.Sprint(seed), func(t *testing.T) {
			options := drawOptions(seed)
			options.InitialVersion = []ids.ClusterVersion{ids.MaxClusterVersion, ids.DevelopmentClusterVersion}[seed%2]
			c := NewCluster(t, options)
			c.StartTxnWorkload()
			injectRandomFaults(c)
			healAndCheckTransactions(t, c)
		})
	}
}

// Reservations of the earlier version meet attempts whose homes are their counters, and retries cross the upgrade.
func TestTransactionsThroughUpgradeUnderRandomFaults(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		options := drawOptions(seed)
		options.InitialVersion, options.Automation = ids.ClusterVersion3, true
		c := NewCluster(t, options)
		c.StartTxnWorkload()
		c.scheduleUpgrades(faultDuration / 4)
		injectRandomFaults(c)
		healAndCheckTransactions(t, c)
		require.Equal(t, ids.MaxClusterVersion, c.waitForRunningMachine().Node().Directory().GetClusterVersion())
	})
}

func healAndCheckTransactions(t *testing.T, c *Cluster) {
	c.Heal()
	c.recoverCluster()
	require.True(t, c.RunUntil(func() bool { return c.TxnHistory.countSpanning() >= minTxnCount }, maxExtension),
		"traffic was too thin: %v", c.TxnHistory.operations[len(c.TxnHistory.operations)-2*txnLoopCount])
	report := c.Check()
	t.Logf("%v simulated, %d of %d operations wrote several partitions: %+v",
		c.Elapsed().Round(time.Second), c.TxnHistory.countSpanning(), len(c.TxnHistory.operations), report)
}

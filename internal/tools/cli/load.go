package cli

import (
	"fmt"
	"io"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

func formatWait(seconds float64) string { return fmt.Sprintf("%.1f ms", 1000*seconds) }

func printNodeSignals(output io.Writer, load *pb.NodeLoad) {
	bandwidth := "unknown"
	if utilization := load.GetDiskUtilization(); utilization > 0 {
		bandwidth = formatPercent(utilization) + " needed"
	}
	printRow(output, "Disk bandwidth:", bandwidth)
	printRow(output, "Waits:", fmt.Sprintf("CPU %s, disk %s, network %s",
		formatWait(load.GetCpuWaitSeconds()), formatWait(load.GetDiskWaitSeconds()), formatWait(load.GetQueueingDelaySeconds())))
	printRow(output, "Saturated:", adminclient.FormatResource(load.GetSaturatedResource()))
}

// printHotSpots shows where one shard's load goes.
func printHotSpots(output io.Writer, load *pb.ShardLoad) {
	if len(load.GetHotPartitions()) > 0 {
		printRow(output, "\nSHARE", "OF", "HOTTEST")
	}
	for _, hot := range load.GetHotPartitions() {
		printRow(output, formatPercent(hot.Share), "partition", quoteKey(hot.Partition))
	}
	for _, hot := range load.GetHotKeys() {
		printRow(output, formatPercent(hot.Share), "key", quoteKey(hot.Key))
	}
}

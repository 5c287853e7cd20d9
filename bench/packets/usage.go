package main

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// socketPattern matches a line of ss: the two addresses, the process, and the segments sent.
var socketPattern = regexp.MustCompile(`(\S+:\d+) +(\S+:\d+) +users:.*pid=(\d+).* segs_out:(\d+)`)

// usage sums over the nodes.
type usage struct {
	time    time.Time
	cpuTime time.Duration
	// segmentCounts has an element for each open socket, and includes bare acknowledgements.
	segmentCounts map[string]int
}

func listProcessIDs(ctx context.Context, cluster *localcluster.Cluster) (processIDs []int, _ error) {
	for index := range cluster.Endpoints() {
		admin, err := cluster.DialNode(index)
		if err != nil {
			return nil, err
		}
		node, err := admin.GetNode(ctx, &pb.GetNodeRequest{})
		if admin.Close(); err != nil {
			return nil, err
		}
		processIDs = append(processIDs, int(node.ProcessId))
	}
	return processIDs, nil
}

func readUsage(processIDs []int) (usage, error) {
	result := usage{time: time.Now(), segmentCounts: map[string]int{}}
	for _, id := range processIDs {
		process, err := procfs.NewProc(id)
		if err != nil {
			return result, err
		}
		stat, err := process.Stat()
		if err != nil {
			return result, err
		}
		result.cpuTime += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	output, err := exec.Command("ss", "--tcp", "--info", "--numeric", "--processes", "--oneline").Output()
	if err != nil {
		return result, fmt.Errorf("list the sockets with ss: %w", err)
	}
	for _, match := range socketPattern.FindAllStringSubmatch(string(output), -1) {
		if id, _ := strconv.Atoi(match[3]); slices.Contains(processIDs, id) {
			result.segmentCounts[match[1]+" "+match[2]], _ = strconv.Atoi(match[4])
		}
	}
	return result, nil
}

func (u usage) countSegmentsSince(earlier usage) (count int) {
	for socket, total := range u.segmentCounts {
		count += total - earlier.segmentCounts[socket]
	}
	return count
}

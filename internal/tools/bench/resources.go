package bench

import (
	"context"
	"net"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/platform/cputime"
)

// resourceSample is taken at each whole second of the load. Totals count from
// the start of each process, and carry over its restarts.
type resourceSample struct {
	clients                            client.Stats
	driverCPUSeconds, serverCPUSeconds float64
	packetCount                        uint64
	// These are of the node with the most.
	rssBytes, peakRSSBytes                     uint64
	peakBufferMemoryBytes, peakBufferDiskBytes uint64
	backlogBytes                               uint64
}

func (r *run) sampleEachSecond(ctx context.Context, stop <-chan struct{}) error {
	lastNodes := map[int]*pb.GetNodeResponse{}
	lastSegmentCounts := map[string]uint64{}
	var sample resourceSample
	for second := 0; ; second++ {
		if err := sleepFor(ctx, time.Duration(second)*time.Second-r.getTime()); err != nil {
			return err
		}
		sample.clients, sample.driverCPUSeconds = r.onSales.connections.sumStats(), cputime.Read().Seconds()
		sample.rssBytes, sample.backlogBytes = 0, 0
		nodes := r.target.SampleNodes(ctx)
		sample.addPackets(nodes, lastSegmentCounts)
		for index, node := range nodes {
			if node != nil {
				sample.addNode(node, lastNodes[index])
				lastNodes[index] = node
			}
		}
		split := r.runningSplit.Load()
		for _, progress := range split.GetProgress() {
			sample.backlogBytes = max(sample.backlogBytes, progress.BacklogBytes)
		}
		r.samples = append(r.samples, sample)
		select {
		case <-stop:
			if time.Duration(second)*time.Second > r.stopTime {
				r.samples = r.samples[:second]
				return nil
			}
		default:
		}
		if second > 0 {
			live := r.describeSecond(second - 1)
			live.P99Ms = toMilliseconds(r.onSales.recorder.TakeRecentP99())
			r.options.Observer.ObserveSecond(live, split)
		}
	}
}

// addPackets counts each host once, however many nodes it has. lastSegmentCounts has each host's previous reading.
func (s *resourceSample) addPackets(nodes []*pb.GetNodeResponse, lastSegmentCounts map[string]uint64) {
	segmentCounts := map[string]uint64{}
	for _, node := range nodes {
		if host, _, err := net.SplitHostPort(node.GetNode().GetAddress()); err == nil {
			segmentCounts[host] = max(segmentCounts[host], node.HostSentSegmentCount)
		}
	}
	for host, count := range segmentCounts {
		if lastCount, isKnown := lastSegmentCounts[host]; isKnown && count > lastCount { // A reboot resets the count.
			s.packetCount += count - lastCount
		}
		lastSegmentCounts[host] = count
	}
}

func (s *resourceSample) addNode(node, previous *pb.GetNodeResponse) {
	if previous.GetProcessId() != node.ProcessId {
		previous = nil
	}
	s.serverCPUSeconds += node.CpuSeconds - previous.GetCpuSeconds()
	s.rssBytes = max(s.rssBytes, node.RssBytes)
	s.peakRSSBytes = max(s.peakRSSBytes, node.PeakRssBytes)
	s.peakBufferMemoryBytes = max(s.peakBufferMemoryBytes, node.PeakBufferMemoryBytes)
	s.peakBufferDiskBytes = max(s.peakBufferDiskBytes, node.PeakBufferDiskBytes)
}

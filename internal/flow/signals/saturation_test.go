package signals

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestNodeIsSaturatedOnlyByItsOwnLastingWork(t *testing.T) {
	for name, test := range map[string]struct {
		Resources
		expected pb.Resource
	}{
		"busy without waits":      {Resources: Resources{CPUUtilization: 0.8, CoreUtilization: 0.95, DiskUtilization: 0.8}},
		"starved by others":       {Resources: Resources{CPUUtilization: 0.1, CoreUtilization: 1, RunQueueDelay: time.Second}},
		"slow disk":               {Resources: Resources{DiskWait: time.Second}},
		"waits for cores":         {Resources{CPUUtilization: 0.6, CoreUtilization: 0.8, RunQueueDelay: maxRunQueueDelay}, pb.Resource_RESOURCE_CPU},
		"waits beside idle cores": {Resources: Resources{CPUUtilization: 0.45, CoreUtilization: 0.6, RunQueueDelay: 2 * MaxWait}},
		"flushes lack CPU":        {Resources{StoragePressure: 0.5, CPUUtilization: 0.5, CoreUtilization: 1, RunQueueDelay: time.Second}, pb.Resource_RESOURCE_CPU},
		"syncs lack CPU":          {Resources{DiskUtilization: 2, DiskWait: time.Second, CPUUtilization: 1, CoreUtilization: 1, RunQueueDelay: time.Second}, pb.Resource_RESOURCE_CPU},
		"both, the disk more":     {Resources{DiskUtilization: 2, DiskWait: time.Second, CPUUtilization: 1, CoreUtilization: 1, RunQueueDelay: maxRunQueueDelay}, pb.Resource_RESOURCE_DISK},
		"flushes are behind":      {Resources{StoragePressure: 0.5}, pb.Resource_RESOURCE_DISK},
	} {
		var detector NodeDetector
		for range samplesPerSecond - 1 {
			require.Zero(t, detector.AddSample(test.Resources), name)
		}
		require.Equal(t, test.expected, detector.AddSample(test.Resources), name)
		require.Zero(t, detector.AddSample(Resources{}), name)
	}
}

func TestNodeThatItsPacketsStarveIsSaturatedOnceAHandoverHadTime(t *testing.T) {
	var starved, idle NodeDetector
	resources := Resources{CPUUtilization: 0.25, CoreUtilization: 1, RunQueueDelay: 100 * time.Millisecond}
	for range starvedSampleCount - 1 {
		require.Zero(t, starved.AddSample(resources))
	}
	require.Equal(t, pb.Resource_RESOURCE_CPU, starved.AddSample(resources))
	resources.CPUUtilization = 0.1
	for range 2 * starvedSampleCount {
		require.Zero(t, idle.AddSample(resources))
	}
}

func TestDiskStaysSaturatedWhileItsBandwidthIsMeasuredAgain(t *testing.T) {
	var detector NodeDetector
	for range samplesPerSecond {
		detector.AddSample(Resources{DiskUtilization: 1.5})
	}
	require.Equal(t, pb.Resource_RESOURCE_DISK, detector.AddSample(Resources{DiskWait: 10 * MaxWait}))
	require.Zero(t, detector.AddSample(Resources{}))
}

func TestShardNamesTheResourceThatLimitsIt(t *testing.T) {
	growing := &pb.ShardLoad{WritesPerSecond: 5000, ArrivalsPerSecond: 8000}
	for name, test := range map[string]struct {
		ShardSample
		expected pb.Resource
	}{
		"quiet shard on a saturated node": {ShardSample: ShardSample{
			Load: &pb.ShardLoad{WritesPerSecond: 50}, Node: Resources{Saturated: pb.Resource_RESOURCE_CPU},
		}},
		"shrinking backlog": {ShardSample: ShardSample{Load: &pb.ShardLoad{WritesPerSecond: 9000, ArrivalsPerSecond: 5000}, WriteWait: time.Second}},
		"few large scans": {
			ShardSample{Load: &pb.ShardLoad{ReadsPerSecond: 500, ReadBytesPerSecond: 80 << 20}, ReadWait: time.Second}, pb.Resource_RESOURCE_CPU,
		},
		"shared cores": {ShardSample{
			Load: growing, WriteWait: time.Second, Node: Resources{DiskWait: time.Second, CoreUtilization: 1, RunQueueDelay: time.Second},
		}, pb.Resource_RESOURCE_CPU},
		"ordered step":    {ShardSample{Load: &pb.ShardLoad{WritesPerSecond: 5000, OrderedStepWaitSeconds: 0.01}}, pb.Resource_RESOURCE_ORDERED_STEP},
		"reads from disk": {ShardSample{Load: growing, WriteWait: time.Second, Node: Resources{DiskWait: time.Second}}, pb.Resource_RESOURCE_DISK},
		"replication":     {ShardSample{Load: growing, WriteWait: time.Second}, pb.Resource_RESOURCE_NETWORK},
	} {
		var detector ShardDetector
		for range 5 * samplesPerSecond {
			detector.AddSample(test.ShardSample)
		}
		require.Equal(t, test.expected, detector.AddSample(test.ShardSample), name)
	}
}

func TestUnmetDemandIsSaturationWithoutAQueue(t *testing.T) {
	unmet := &pb.ShardLoad{WritesPerSecond: 5000, ArrivalsPerSecond: 6000}
	for expected, test := range map[pb.Resource]struct {
		node            Resources
		stepUtilization float64
		sampleCount     int
	}{
		pb.Resource_RESOURCE_CPU:          {Resources{CPUUtilization: 0.8, CoreUtilization: 0.85}, 0.9, 2},
		pb.Resource_RESOURCE_ORDERED_STEP: {Resources{CPUUtilization: 0.3}, 0.9, 2},
		// These outlast the readings of one stall.
		pb.Resource_RESOURCE_DISK:    {Resources{CPUUtilization: 0.3, DiskWait: time.Second}, 0.3, 6},
		pb.Resource_RESOURCE_NETWORK: {Resources{CPUUtilization: 0.3}, 0.3, 6},
	} {
		var detector ShardDetector
		sample := ShardSample{Load: unmet, StepUtilization: test.stepUtilization, Node: test.node}
		for range test.sampleCount - 1 {
			require.Zero(t, detector.AddSample(sample), expected)
		}
		require.Equal(t, expected, detector.AddSample(sample))
		sample.Load = &pb.ShardLoad{WritesPerSecond: 6000, ArrivalsPerSecond: 6000}
		require.Zero(t, detector.AddSample(sample))
	}
}

func TestBacklogThatStandsInTheSendersIsSaturation(t *testing.T) {
	for arrivalsPerSecond, expected := range map[float64]pb.Resource{10_000: pb.Resource_RESOURCE_CPU, 8000: pb.Resource_RESOURCE_UNSPECIFIED} {
		var detector ShardDetector
		sample := ShardSample{
			Load: &pb.ShardLoad{WritesPerSecond: 10_000, ArrivalsPerSecond: arrivalsPerSecond}, SenderWait: time.Second,
			Node: Resources{CPUUtilization: 0.4, CoreUtilization: 0.85},
		}
		for range samplesPerSecond - 1 {
			require.Zero(t, detector.AddSample(sample))
		}
		require.Equal(t, expected, detector.AddSample(sample), "a backlog that drains is none")
	}
}

func TestStepThatWaitsForACoreIsNotSaturated(t *testing.T) {
	var detector ShardDetector
	for range samplesPerSecond {
		require.Zero(t, detector.AddSample(ShardSample{
			Load: &pb.ShardLoad{WritesPerSecond: 5000, ArrivalsPerSecond: 6000}, StepUtilization: 1,
			Node: Resources{CPUUtilization: 0.2, CoreUtilization: 1, RunQueueDelay: maxRunQueueDelay},
		}))
	}
}

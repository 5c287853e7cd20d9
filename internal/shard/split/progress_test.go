package split

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

func TestProgressShowsBacklogWhileACopyWaitsForTheFlush(t *testing.T) {
	f := createStagingFixture(t, 1, true)
	f.Disk.SetFreeBytes(0)
	f.start()
	before := f.staging.Progress()
	f.applyThrough(f.applied+20, 10*time.Millisecond)
	progress := f.staging.Progress()
	require.Equal(t, bottleneckFlush, progress.Bottleneck)
	require.Greater(t, progress.RecordedBytes, before.RecordedBytes)
	require.Greater(t, progress.ArrivedBytes, before.ArrivedBytes)

	f.Disk.SetFreeBytes(sim.DiskBytes)
	f.WaitUntil(t, func() bool { return f.staging.Progress().Bottleneck == bottleneckCopyRate })
	f.waitForStage(StageReady)
	require.Empty(t, f.staging.Progress().Bottleneck)
	f.finish()
}

func TestMeterPredictsTheCapAcrossAFlush(t *testing.T) {
	var meter Meter
	require.Nil(t, meter.Report(Progress{}, 0, 1000).SecondsUntilCap)
	for second := range int64(19) {
		report := meter.Report(Progress{DiskBytes: 10 * (second + 1)}, time.Duration(second+1)*time.Second, 1000)
		require.InDelta(t, 99-second, report.GetSecondsUntilCap(), 1e-9)
	}
	require.InDelta(t, 180, meter.Report(Progress{DiskBytes: 100}, 20*time.Second, 1000).GetSecondsUntilCap(), 1e-9)
}

func TestEstimateFollowsTheSlowerOfCopyRateAndDisk(t *testing.T) {
	link, paced := &pb.Split{}, &pb.Split{Cut: pb.Cut_CUT_COPY, CopyBytesPerSecond: 50 << 20}
	busy := signals.Resources{DiskBytesPerSecond: 100 << 20, DiskUtilization: 0.8}
	require.Less(t, EstimateSeconds(link, 25<<30, busy), 1.0)
	require.InDelta(t, 20, EstimateSeconds(paced, 1000<<20, signals.Resources{}), 1)
	require.InDelta(t, 50, EstimateSeconds(paced, 1000<<20, busy), 1)
}

func TestCopyReportsAndStopsInsideAFile(t *testing.T) {
	f := createStagingFixture(t, 1, true)
	for index := range 8 {
		key := keys.AppendRecordKey(nil, []byte{'a', byte(index)})
		require.NoError(t, f.parent.Apply(storage.AppendEffect(nil, key, nil, make([]byte, copyStepBytes)), storagetest.MakeMark(f.applied+1)))
	}
	f.parent.Seal(nil)
	f.options.BeginIndex, f.options.CopyBytesPerSecond = f.applied+1, 0
	f.OnFailpoint = func(failpoint string) {
		if failpoint == "copy.file.before" {
			f.staging.Discard(func() {})
		}
	}
	f.start()
	f.Scheduler.RunFor(time.Second)
	cutBytes := f.staging.Progress().CutBytes
	require.Positive(t, cutBytes)
	require.Less(t, cutBytes, f.parent.FileBytes()/2)
	f.close()
}

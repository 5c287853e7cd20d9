package split

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

func TestCopyMatchesCompressedParentAfterContentionEnds(t *testing.T) {
	runtime, fs := env.NewSystem(), vfs.NewMem()
	defer runtime.Close()
	var isContended atomic.Bool
	isContended.Store(true)
	engine := storage.NewEngine(storage.Options{
		FS: fs, Runtime: runtime, IsDiskContended: isContended.Load, OnFailure: func(err error) { t.Error(err) },
	})
	defer engine.Close()
	writer, err := engine.NewTableWriter("/seed.sst")
	require.NoError(t, err)
	for row := range 1024 {
		require.NoError(t, writer.Add(fmt.Appendf(slices.Clone(keys.Range{}.RecordSpan().Start), "%04d", row), make([]byte, 16<<10)))
	}
	require.NoError(t, writer.Close())
	parent, err := engine.Create("/parent", storagetest.MakeMark(0), nil, []string{"/seed.sst"})
	require.NoError(t, err)
	defer storagetest.WaitForCallback(parent.Close)
	isContended.Store(false)

	staging := StartStaging(StagingOptions{
		Engine: engine, FS: fs, Runtime: runtime, Parent: parent, Directory: "/splits/1",
		Children: makeChildren("/children", keys.Range{}, []byte("0512")), Copy: true,
	})
	defer storagetest.WaitForCallback(staging.Close)
	require.Eventually(t, func() bool { return staging.Progress().Stage >= StageReady }, time.Minute, time.Millisecond)
	require.NoError(t, staging.Progress().Err)
	require.InEpsilon(t, parent.FileBytes(), staging.Progress().CutBytes, 1.0/8)
}

package replay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

const importKeyCount = 30_000

// TestImportsDuringFaults kills and resumes two commands of each import, while its shards split and nodes
// fail. A client deletes each record that it sees, so a second write of a key shows as a second version.
func TestImportsDuringFaults(t *testing.T) {
	skipIfDurationIsShort(t)
	r := startRun(t, localcluster.Options{NodeArguments: []string{"--memory-limit", "512MiB", "--disk-throttle", "16MB"}})
	isRunning := func() bool { return time.Since(r.start) < *duration && !t.Failed() }
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() {
		for isRunning() {
			r.injectFault()
		}
	})
	for index := 0; isRunning(); index++ {
		newImportCheck(r, fmt.Sprintf("import%03d/", index)).runImport()
	}
	faults.Wait()
	t.Logf("counts of %s: %v", t.Name(), r.eventCounts)
}

// importCheck is one import, and the records of it that the client has seen.
type importCheck struct {
	*run
	prefix         string
	arguments      []string
	expectedValues map[string]string
	seenVersions   map[string]uint64
}

func newImportCheck(r *run, prefix string) *importCheck {
	c := &importCheck{run: r, prefix: prefix, expectedValues: map[string]string{}, seenVersions: map[string]uint64{}}
	var lines []byte
	for index := range 2 * importKeyCount {
		key := c.chooseKey()
		c.expectedValues[key] = fmt.Sprintf("%0500d", index)
		lines = fmt.Appendf(lines, "{\"key\":%q,\"value\":%q}\n", key, c.expectedValues[key])
	}
	path := filepath.Join(r.t.TempDir(), "input")
	require.NoError(r.t, os.WriteFile(path, lines, 0o600))
	c.arguments = []string{"import", path, "--endpoints", strings.Join(r.cluster.Endpoints(), ","), chooseOne("--overwrite", "--overwrite=false")}
	return c
}

func (c *importCheck) chooseKey() string {
	return fmt.Sprintf("%s%05d", c.prefix, rand.IntN(importKeyCount))
}

func (c *importCheck) runImport() {
	defer os.Remove(c.arguments[1])
	checkpoint := filepath.Join(c.t.TempDir(), "checkpoint")
	var runningCount atomic.Int64
	startImporter := func(checkpoint string) {
		runningCount.Add(1)
		go func() {
			defer runningCount.Add(-1)
			c.repeatCommand(checkpoint)
		}()
	}
	startImporter(checkpoint)
	for hasSecondImporter, splitCount := false, 0; runningCount.Load() > 0; time.Sleep(50 * time.Millisecond) {
		if c.deleteSeenRecords() != nil || len(c.seenVersions) == 0 {
			continue
		}
		// Without the checkpoint, a command that starts after the import's end would begin a new import.
		if content, err := os.ReadFile(checkpoint); err == nil && !hasSecondImporter {
			hasSecondImporter = true
			c.checkSteps(os.WriteFile(checkpoint+".copy", content, 0o600))
			startImporter(checkpoint + ".copy")
		}
		if splitCount < 3 && c.splitAtRandomKey() {
			splitCount++
		}
	}
	require.Eventually(c.t, func() bool { return c.deleteSeenRecords() == nil }, harness.Timeout, time.Millisecond)
	require.Zero(c.t, len(c.expectedValues)-len(c.seenVersions), "count of keys that were never written")
	c.logEvent("import", c.prefix)
}

// repeatCommand kills each run at a random time, until the import has ended.
func (c *importCheck) repeatCommand(checkpoint string) {
	for !c.t.Failed() {
		ctx, cancel := context.WithTimeout(c.t.Context(), 500*time.Millisecond+rand.N(2*time.Second))
		command := exec.CommandContext(ctx, harness.GetBinary(c.t), append([]string{"--checkpoint", checkpoint}, c.arguments...)...)
		output, err := command.CombinedOutput()
		wasKilled := ctx.Err() != nil
		cancel()
		// The comparison with a finished import reports the deleted keys.
		if _, statErr := os.Stat(checkpoint); err == nil || statErr != nil || strings.Contains(string(output), "another run has finished") {
			return
		} else if wasKilled {
			c.logEvent("killed importer", c.prefix)
		} else {
			c.logEvent("failed importer", fmt.Sprintf("%v: %s", err, output))
		}
	}
}

func (c *importCheck) deleteSeenRecords() error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	var deletions []client.Record
	for record, err := range c.clients[0].Scan(ctx, c.prefix, c.prefix+"~") {
		if err != nil {
			return err
		}
		if version, isSeen := c.seenVersions[record.Key]; !c.t.Failed() {
			assert.Equal(c.t, c.expectedValues[record.Key], string(record.Value), "key %s has a superseded line", record.Key)
			assert.True(c.t, !isSeen || version == record.Version, "key %s was written with versions %d and %d", record.Key, version, record.Version)
		}
		c.seenVersions[record.Key] = record.Version
		deletions = append(deletions, client.Record{Key: record.Key, ExpiresAt: time.UnixMicro(1)})
	}
	return c.clients[0].Load(ctx, deletions)
}

func (c *importCheck) splitAtRandomKey() (hasBegun bool) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	key := []byte(c.chooseKey())
	listing, err := c.cluster.Admin().ListShards(ctx, &pb.ListShardsRequest{Start: key, End: keys.Successor(key)})
	if err != nil || len(listing.Shards) == 0 {
		return false
	}
	request := &pb.SplitShardRequest{ShardId: listing.Shards[0].Route.Shard.Id, Key: key, Cut: chooseOne(pb.Cut_CUT_LINK, pb.Cut_CUT_COPY)}
	if _, err = c.cluster.Admin().SplitShard(ctx, request); err == nil {
		c.logEvent("split", request.ShardId)
	}
	return err == nil
}

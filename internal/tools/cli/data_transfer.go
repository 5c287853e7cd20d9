package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/internal/tools/pointintime"
)

const transferProgressInterval = 200 * time.Millisecond

// bulkClientConfig suits large requests, which can queue behind a disk.
var bulkClientConfig = client.Config{Timeout: time.Minute, AttemptTimeout: 5 * time.Second}

// transferSummary is the JSON result of import, export, backup and restore.
type transferSummary struct {
	RecordCount int64   `json:"record_count"`
	ByteCount   int64   `json:"byte_count"`
	Seconds     float64 `json:"seconds"`
	// MissingRanges are those that a partial backup or export lacks.
	MissingRanges []missingRange `json:"missing_ranges,omitempty"`
	lockSummary
	verb string
}

// lockSummary names what is in a backup, but may lack the write of a transaction whose home did not serve.
type lockSummary struct {
	LockedKeys [][]byte `json:"locked_keys_base64,omitempty"`
	// LockedRanges may have more such keys.
	LockedRanges []missingRange `json:"locked_ranges,omitempty"`
}

func newLockSummary(manifest *backup.Manifest, ranges ...keys.Range) lockSummary {
	summary := lockSummary{LockedKeys: manifest.ListLockedKeysIn(ranges...)}
	for _, span := range manifest.ListLockedRangesIn(ranges...) {
		summary.LockedRanges = append(summary.LockedRanges, missingRange(span))
	}
	return summary
}

type missingRange struct {
	Start []byte `json:"start_base64"`
	End   []byte `json:"end_base64"`
}

func (s transferSummary) addMissingRanges(ranges []keys.Range) transferSummary {
	for _, span := range ranges {
		s.MissingRanges = append(s.MissingRanges, missingRange(span))
	}
	return s
}

func (s transferSummary) addOmissions(manifest *backup.Manifest) transferSummary {
	s.lockSummary = newLockSummary(manifest, keys.Range{})
	return s.addMissingRanges(manifest.ListMissingRanges())
}

func (s transferSummary) String() string {
	return fmt.Sprintf("%s %s records, %s, in %.1f s (%s)", s.verb, humanize.Comma(s.RecordCount),
		humanize.IBytes(uint64(s.ByteCount)), s.Seconds, formatByteRate(uint64(float64(s.ByteCount)/s.Seconds)))
}

// formatProgress adds the finished share and the time left at the mean rate, unless totalBytes is zero.
func (s transferSummary) formatProgress(totalBytes int64) string {
	if totalBytes <= 0 {
		return s.String()
	}
	share := min(float64(s.ByteCount)/float64(totalBytes), 1)
	line := formatPercent(share) + ": " + s.String()
	if share > 0 {
		line += fmt.Sprintf(", %v left", time.Duration(math.Ceil(s.Seconds*(1-share)/share))*time.Second)
	}
	return line
}

// runTransfer shows the progress of transfer until it returns.
func runTransfer(command *cobra.Command, verb string, transfer func(*backup.Progress) error) (transferSummary, error) {
	var progress backup.Progress
	startedAt := time.Now()
	summarize := func() transferSummary {
		return transferSummary{progress.RecordCount.Load(), progress.ByteCount.Load(), time.Since(startedAt).Seconds(), nil, lockSummary{}, verb}
	}
	result := make(chan error, 1)
	go func() { result <- transfer(&progress) }()
	printer := newProgressPrinter(command)
	defer printer.clear()
	for ticks := time.Tick(transferProgressInterval); ; {
		select {
		case <-ticks:
			summary := summarize()
			if phase := progress.Phase.Load(); phase != nil {
				summary.verb, summary.Seconds = phase.Verb, time.Since(phase.StartedAt).Seconds()
			}
			printer.print(summary.formatProgress(progress.TotalBytes.Load()))
		case err := <-result:
			return summarize(), classifyTransferError(err)
		}
	}
}

func classifyTransferError(err error) error {
	switch {
	case errors.Is(err, backup.ErrCorrupt):
		return withExitCode(exitViolation, err)
	case errors.Is(err, backup.ErrPartlyWritten):
		return withExitCode(exitUnavailable, err)
	case errors.Is(err, backup.ErrNotEmpty), errors.Is(err, fs.ErrExist), errors.Is(err, backup.ErrResumeMismatch),
		errors.Is(err, pointintime.ErrNotArchived), errors.Is(err, backup.ErrNeedsForce), errors.Is(err, backup.ErrShardRecovered),
		errors.Is(err, backup.ErrInUse), errors.Is(err, backup.ErrMissingKeys), errors.Is(err, backup.ErrPartial),
		errors.Is(err, backup.ErrUnnamedCluster):
		return withExitCode(exitConflict, err)
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, objectstore.ErrInvalidLocation):
		return withExitCode(exitUsage, err)
	}
	return err
}

func (o *globalOptions) printSummary(command *cobra.Command, summary transferSummary) error {
	return o.printResult(command, summary, func(output io.Writer) {
		fmt.Fprintln(output, summary)
		summary.printMissingRanges(output)
	})
}

func (s transferSummary) printMissingRanges(output io.Writer) {
	for _, span := range s.MissingRanges {
		fmt.Fprintf(output, "missing: keys %v\n", keys.Range(span))
	}
	for _, key := range s.LockedKeys {
		fmt.Fprintf(output, "locked: key %q may lack an acknowledged write\n", key)
	}
	for _, span := range s.LockedRanges {
		fmt.Fprintf(output, "locked: keys %v may lack acknowledged writes\n", keys.Range(span))
	}
}

package watchcheck

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

// Config is the first message to the watchers' process.
type Config struct {
	// Watcher i follows Sections[i % len(Sections)].
	Sections     []keys.Range
	WatcherCount int
	// Cores, if set, are those to which the process pins itself.
	Cores []int
	// HeadroomBytes of garbage may accumulate between collections.
	HeadroomBytes uint64
	// ProfilePath, if set, receives a CPU profile.
	ProfilePath string
}

// History is what the writers know of one section after their last write.
type History struct {
	Acknowledgements []Acknowledgement
	// Keys is the concatenation of the keys of Acknowledgements.
	Keys      []byte
	FinalScan []ScannedRecord
}

// AddAcknowledgement makes every watcher expect an event of the write.
func (h *History) AddAcknowledgement(key string, acknowledgement Acknowledgement) {
	acknowledgement.KeyLength = int32(len(key))
	h.Keys, h.Acknowledgements = append(h.Keys, key...), append(h.Acknowledgements, acknowledgement)
}

// ScannedRecord is a record of the final scan.
type ScannedRecord struct {
	Key, Value []byte
	Version    uint64
}

// Result describes the events of all watchers.
type Result struct {
	WatcherCount   int     `json:"watcher_count"`
	EventCount     int64   `json:"event_count"`
	LagP50Ms       float64 `json:"lag_p50_ms"`
	LagP99Ms       float64 `json:"lag_p99_ms"`
	LagP999Ms      float64 `json:"lag_p999_ms"`
	ExpiryCount    int64   `json:"expiry_count"`
	ExpiryLagP99Ms float64 `json:"expiry_lag_p99_ms"`
	ExpiryLagMaxMs float64 `json:"expiry_lag_max_ms"`
}

// outcome is the last message from the watchers' process.
type outcome struct {
	Result          Result
	ViolationCounts map[checker.Kind]int64
	Violations      []checker.Violation
}

// Process is a child process that runs Serve. Watchers in the writers' process would add their scheduling to the writes' latency.
type Process struct {
	command *exec.Cmd
	encoder *gob.Encoder
	decoder *gob.Decoder
	stderr  strings.Builder
}

// StartProcess returns once every watcher has its section's existing records. The caller must call Close.
func StartProcess(ctx context.Context, commandLine []string, config Config) (_ *Process, err error) {
	p := &Process{command: exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)}
	p.command.Stderr = &p.stderr
	// These variables may describe another cluster than commandLine does.
	p.command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "SPLITKV_") })
	var output io.Reader
	input, err := p.command.StdinPipe()
	if err == nil {
		output, err = p.command.StdoutPipe()
	}
	if err == nil {
		err = p.command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchers' process: %w", err)
	}
	p.encoder, p.decoder = gob.NewEncoder(input), gob.NewDecoder(output)
	if err = p.encoder.Encode(config); err == nil {
		err = p.decoder.Decode(new(bool))
	}
	if err != nil {
		return nil, p.closeWithError(err)
	}
	return p, nil
}

// SendHistory must be called for each section, in order.
func (p *Process) SendHistory(history History) error {
	if err := p.encoder.Encode(history); err != nil {
		return p.closeWithError(err)
	}
	return nil
}

// ReceiveResult follows the last SendHistory, and adds the watchers' violations to report.
func (p *Process) ReceiveResult(report *checker.Report) (*Result, error) {
	var received outcome
	if err := p.decoder.Decode(&received); err != nil {
		return nil, p.closeWithError(err)
	}
	report.AddSummary(received.ViolationCounts, received.Violations)
	return &received.Result, nil
}

// Close kills the process.
func (p *Process) Close() {
	_, _ = p.command.Process.Kill(), p.command.Wait() // the exit status is the kill
}

func (p *Process) closeWithError(err error) error {
	p.Close()
	return fmt.Errorf("the watchers' process has failed (%w): %s", err, strings.TrimSpace(p.stderr.String()))
}

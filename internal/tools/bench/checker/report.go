package checker

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Kind classifies a violation by its most likely cause.
type Kind string

// The kinds of violation. The values appear in the benchmark's JSON output.
const (
	LostWrite       Kind = "lost_write"
	RepeatedWrite   Kind = "repeated_write"
	PhantomWrite    Kind = "phantom_write"
	StaleRead       Kind = "stale_read"
	DoubleHold      Kind = "double_hold"
	FalseConflict   Kind = "false_conflict"
	RepeatedVersion Kind = "repeated_version"
	EarlyExpiry     Kind = "early_expiry"
	LateExpiry      Kind = "late_expiry"
	CorruptAnswer   Kind = "corrupt_answer"
	PartialCheckout Kind = "partial_checkout"
	SplitMismatch   Kind = "split_mismatch"
	WatchGap        Kind = "watch_gap"
	WatchOrder      Kind = "watch_order"
)

const maxExamplesPerKind = 3

// Violation is an answer that no correct store could have given.
type Violation struct {
	Kind   Kind   `json:"kind"`
	Key    string `json:"key"`
	Detail string `json:"detail"`
}

func newViolation(kind Kind, format string, arguments ...any) *Violation {
	return &Violation{Kind: kind, Detail: fmt.Sprintf(format, arguments...)}
}

// Report counts violations and keeps the first few of each kind. The zero
// value is empty.
type Report struct {
	mutex    sync.Mutex
	counts   map[Kind]int64
	examples []Violation
}

// Add records a violation on key.
func (r *Report) Add(key []byte, violation *Violation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addCountLocked(violation.Kind, 1)
	if r.counts[violation.Kind] <= maxExamplesPerKind {
		r.examples = append(r.examples, Violation{violation.Kind, string(key), violation.Detail})
	}
}

// AddSummary adds the result of another Report's Summarize.
func (r *Report) AddSummary(counts map[Kind]int64, examples []Violation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for kind, count := range counts {
		r.addCountLocked(kind, count)
	}
	r.examples = append(r.examples, examples...)
}

func (r *Report) addCountLocked(kind Kind, count int64) {
	if r.counts == nil {
		r.counts = map[Kind]int64{}
	}
	r.counts[kind] += count
}

// Summarize returns the number of violations of each kind, and examples.
func (r *Report) Summarize() (counts map[Kind]int64, examples []Violation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.counts), slices.Clone(r.examples)
}

package bench

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
	"github.com/finchline/splitkv/internal/tools/bench/driver"
	"github.com/finchline/splitkv/internal/tools/bench/watchcheck"
)

// Result is the outcome of a run. bench/README.md defines each field.
// Scripts depend on the JSON names: add fields, and never change one.
type Result struct {
	Mix              string  `json:"mix"`
	Seed             uint64  `json:"seed"`
	OfferedPerSecond float64 `json:"offered_per_second"`
	ConnectionCount  int     `json:"connections"`
	ShardBytes       int64   `json:"shard_size_bytes"`
	SharedPreload    bool    `json:"shared_preload"`
	PreloadSeconds   float64 `json:"preload_seconds"`
	SurgeAtSeconds   float64 `json:"surge_at_seconds"`
	DurationSeconds  float64 `json:"duration_seconds"`

	AppliedPerSecond   float64                   `json:"applied_per_second"`
	ConflictsPerSecond float64                   `json:"conflicts_per_second"`
	ReadsPerSecond     float64                   `json:"reads_per_second"`
	AppliedCount       int64                     `json:"applied_count"`
	FailedCount        int64                     `json:"failed_count"`
	UnknownCount       int64                     `json:"unknown_count"`
	Failures           map[string]driver.Failure `json:"failures,omitempty"`

	ViolationCount  int64                  `json:"violation_count"`
	ViolationCounts map[checker.Kind]int64 `json:"violation_counts,omitempty"`
	Violations      []checker.Violation    `json:"violations,omitempty"`
	CheckedRowCount int64                  `json:"checked_row_count"`

	P50Ms               float64            `json:"p50_ms"`
	P99Ms               float64            `json:"p99_ms"`
	P999Ms              float64            `json:"p999_ms"`
	MaxMs               float64            `json:"max_ms"`
	WorstSecondP99Ms    float64            `json:"worst_second_p99_ms"`
	MaxWritePauseMs     float64            `json:"max_write_pause_ms"`
	RefusalP99Ms        float64            `json:"refusal_p99_ms"`
	TimeToReliefSeconds *float64           `json:"time_to_relief_seconds"`
	ReconnectSeconds    float64            `json:"reconnect_seconds,omitempty"`
	Neighbor            *NeighborResult    `json:"neighbor,omitempty"`
	Background          *BackgroundResult  `json:"background,omitempty"`
	Scans               *ScanResult        `json:"scans,omitempty"`
	Watch               *watchcheck.Result `json:"watch,omitempty"`

	SplitState          string         `json:"split_state"`
	SplitSeconds        float64        `json:"split_seconds"`
	Splits              []*SplitResult `json:"splits,omitempty"`
	AutomaticSplitCount int            `json:"automatic_split_count"`
	Faults              []FaultResult  `json:"faults,omitempty"`

	AttemptsPerWrite            float64 `json:"attempts_per_write"`
	WorstSecondAttemptsPerWrite float64 `json:"worst_second_attempts_per_write"`
	RouteUpdateCount            uint64  `json:"route_update_count"`
	DialCount                   uint64  `json:"dial_count"`
	RelayedShare                float64 `json:"relayed_share"`

	PeakBufferBytes         uint64  `json:"peak_buffer_bytes"`
	PeakBufferMemoryBytes   uint64  `json:"peak_buffer_memory_bytes"`
	PeakBufferDiskBytes     uint64  `json:"peak_buffer_disk_bytes"`
	PeakRSSBytes            uint64  `json:"peak_rss_bytes"`
	ServerCPUUsPerWrite     float64 `json:"server_cpu_us_per_write"`
	PacketsPerWrite         float64 `json:"packets_per_write"`
	BaseServerCPUUsPerWrite float64 `json:"base_server_cpu_us_per_write"`
	BasePacketsPerWrite     float64 `json:"base_packets_per_write"`
	DriverCPUUsPerRequest   float64 `json:"driver_cpu_us_per_request"`
	SendDelayP99Ms          float64 `json:"send_delay_p99_ms"`

	Timeline []Second `json:"timeline"`
}

// SplitResult describes one split that the run began or adopted.
type SplitResult struct {
	ID                   uint64  `json:"id"`
	ParentID             uint64  `json:"parent_id"`
	ParentDiskBytes      uint64  `json:"parent_disk_bytes"`
	ChildCount           int     `json:"child_count"`
	Key                  string  `json:"key"`
	State                string  `json:"state"`
	Reason               string  `json:"reason,omitempty"`
	IsAutomatic          bool    `json:"automatic"`
	AtSeconds            float64 `json:"at_seconds"`
	Seconds              float64 `json:"seconds"`
	WritePauseMs         float64 `json:"write_pause_ms"`
	VerifiedReplicaCount int     `json:"verified_replica_count"`

	start, end             time.Duration
	unverifiedReplicaCount int
	endTimeMicros          int64
	childIDs               []ids.ShardID
}

// FaultResult describes one injected fault.
type FaultResult struct {
	Name            string   `json:"name"`
	NodeIndex       int      `json:"node"`
	AtSeconds       float64  `json:"at_seconds"`
	HealedAtSeconds float64  `json:"healed_at_seconds"`
	WasInsideSplit  bool     `json:"inside_split"`
	WritesResumedMs float64  `json:"writes_resumed_ms"`
	P99BackSeconds  *float64 `json:"p99_back_seconds"`
}

// NeighborResult describes the quiet shard during the surge.
type NeighborResult struct {
	AppliedPerSecond float64 `json:"applied_per_second"`
	P99Ms            float64 `json:"p99_ms"`
	WorstSecondP99Ms float64 `json:"worst_second_p99_ms"`
	FailedCount      int64   `json:"failed_count"`
}

// Second is one second of the timeline.
type Second struct {
	Second           int     `json:"second"`
	AppliedCount     int64   `json:"applied"`
	ConflictCount    int64   `json:"conflicts"`
	ReadCount        int64   `json:"reads"`
	ScanCount        int64   `json:"scans,omitempty"`
	FailedCount      int64   `json:"failed"`
	UnknownCount     int64   `json:"unknown"`
	P50Ms            float64 `json:"p50_ms"`
	P99Ms            float64 `json:"p99_ms"`
	MaxMs            float64 `json:"max_ms"`
	WritePauseMs     float64 `json:"write_pause_ms"`
	AttemptsPerWrite float64 `json:"attempts_per_write"`
	RelayedShare     float64 `json:"relayed_share"`
	DialCount        uint64  `json:"dials"`
	ServerCores      float64 `json:"server_cores"`
	DriverCores      float64 `json:"driver_cores"`
	RSSBytes         uint64  `json:"rss_bytes"`
	BacklogBytes     uint64  `json:"backlog_bytes"`
	PacketCount      uint64  `json:"packets"`

	BackgroundAppliedCount int64   `json:"background_applied,omitempty"`
	BackgroundP99Ms        float64 `json:"background_p99_ms,omitempty"`
}

package bench

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const (
	maxRate        = 100e6
	maxSaleCount   = 256
	maxPrefixBytes = 40
	maxShardBytes  = 1 << 40
)

// Options describe one run; start from NewOptions. Errors name the
// matching flag of `splitkv bench onsale`.
type Options struct {
	// Endpoints, ClusterID and TLS reach an existing cluster, unless Local.NodeCount is set.
	Endpoints []string
	ClusterID string
	TLS       *tls.Config
	TLSFiles  TLSFiles
	Local     LocalOptions

	Mix string
	// Seed zero draws a seed. KeyPrefix defaults to one made from the seed.
	Seed       uint64
	KeyPrefix  string
	SaleCount  int
	ShardBytes int64

	// BaseRate and Rate are each sale's writes per second before and from SurgeAt.
	BaseRate, Rate float64
	// NeighborRate, if set, is the write rate of a quiet shard beside the sales.
	NeighborRate float64
	Background   BackgroundOptions
	// Times count from the start of the load. A zero SurgeAt or SplitAt follows Duration.
	Duration, SurgeAt, SplitAt, ReconnectAt time.Duration
	// SurgeEnd, if set, ends the surge before the run, to show the recovery.
	SurgeEnd time.Duration
	// CallerCount, if set, replaces Rate by that many callers in a closed loop.
	CallerCount int
	// During the surge, seat maps are scanned by ScannerCount callers, and ScanRate times a second.
	ScannerCount int
	ScanRate     float64
	ScanTimeout  time.Duration
	// WatcherCount watchers each follow one section of the first sale.
	WatcherCount int
	// StartTime, if set, delays the load so that several drivers start together.
	StartTime time.Time

	ConnectionCount int
	Interface       string
	NaiveClients    bool
	RequestTimeout  time.Duration
	MaxInFlight     int
	LatencyLimit    time.Duration
	// AllowSlowSeconds makes FindCapacity limit only the p99 of the whole surge.
	AllowSlowSeconds bool

	// InitialPartCount, if above 1, is the number of shards that the first sale has when the surge begins.
	InitialPartCount uint32
	// PartCount is the number of children to ask for; zero means 2.
	PartCount          uint32
	NoSplit            bool
	Cut                pb.Cut
	CopyBytesPerSecond int64
	Verify             bool
	SplitTimeout       time.Duration
	// MoveCount replicas of each child move to other nodes after the split.
	MoveCount int
	// Each of Faults gets a split of its own, and starts FaultDelay into it.
	Faults                    []string
	FaultDelay, FaultDuration time.Duration

	ProfileDirectory string
	Observer         Observer
}

// TLSFiles are the paths from which Options.TLS was loaded. The watchers' process loads them again.
type TLSFiles struct{ CA, Cert, Key string }

// LocalOptions describe a cluster that the run starts and removes.
type LocalOptions struct {
	// Binary is the splitkv executable; the default is the running one.
	Binary       string
	NodeCount    int
	CoresPerNode int
	// ShardCount adds idle shards until the cluster has that many.
	ShardCount         int
	TLS                bool
	DiskBytesPerSecond int64
	PacketsPerSecond   uint
	SharePreload       bool
	FreezeAutomation   bool
	NodeArguments      []string
	// ParentDirectory holds the run's directory; the default is the temporary directory.
	ParentDirectory string
	KeepData        bool
}

// Observer follows a run. Its methods may be called concurrently.
type Observer interface {
	// ObserveEvent announces a step of the run.
	ObserveEvent(message string)
	// ObserveSecond follows each second of load. split is nil unless one is running.
	ObserveSecond(second Second, split *pb.GetSplitResponse)
}

const interfaceStream, interfaceUnary, interfaceFrames = "stream", "unary", "frames"

// ListInterfaceNames returns the values of Options.Interface.
func ListInterfaceNames() []string { return []string{interfaceStream, interfaceUnary, interfaceFrames} }

// NewOptions returns the defaults, which lack a cluster and an Observer.
func NewOptions() Options {
	return Options{
		Mix:             "default",
		Interface:       interfaceStream,
		SaleCount:       1,
		ShardBytes:      256 << 20,
		BaseRate:        2000,
		Rate:            60_000,
		Background:      BackgroundOptions{Rate: 2000, ShardBytes: 16 << 20},
		Duration:        20 * time.Second,
		ConnectionCount: 64,
		RequestTimeout:  10 * time.Second,
		ScanTimeout:     200 * time.Millisecond,
		MaxInFlight:     200_000,
		LatencyLimit:    25 * time.Millisecond,
		SplitTimeout:    15 * time.Minute,
		FaultDuration:   3 * time.Second,
	}
}

// fillDerived sets the options whose defaults depend on others.
func (o *Options) fillDerived() {
	o.Seed = cmp.Or(o.Seed, 1+rand.Uint64N(1<<32))
	o.KeyPrefix = cmp.Or(o.KeyPrefix, fmt.Sprintf("e%d", o.Seed))
	o.SurgeAt = cmp.Or(o.SurgeAt, min((o.Duration/10).Round(time.Second), 5*time.Second))
	o.SplitAt = cmp.Or(o.SplitAt, o.Duration*2/5)
	o.BaseRate = min(o.BaseRate, o.Rate)
}

// Validate returns the first option that is out of range or contradicts another.
func (o Options) Validate() error {
	o.fillDerived()
	if _, err := workload.FindMix(o.Mix); err != nil {
		return fmt.Errorf("--mix: %w", err)
	}
	for _, name := range o.Faults {
		if _, err := findFault(name); err != nil {
			return fmt.Errorf("--faults: %w", err)
		}
	}
	isRate := func(rate float64) bool { return rate >= 1 && rate <= maxRate }
	switch {
	case !isRate(o.Rate) || !isRate(o.BaseRate) || o.NeighborRate != 0 && !isRate(o.NeighborRate):
		return fmt.Errorf("--rate, --base-rate and --neighbor-rate must be from 1 to %.0f", maxRate)
	case o.Background.ShardCount < 0 || o.Background.ShardCount > maxBackgroundShardCount:
		return fmt.Errorf("--background-shards is %d; expected 0 to %d", o.Background.ShardCount, maxBackgroundShardCount)
	case !isRate(o.Background.Rate):
		return fmt.Errorf("--background-rate is %v; expected 1 to %.0f", o.Background.Rate, maxRate)
	case o.Background.ShardBytes > maxShardBytes:
		return fmt.Errorf("--background-shard-size is %d bytes; the limit is %d", o.Background.ShardBytes, int64(maxShardBytes))
	case o.Duration < time.Second:
		return fmt.Errorf("--duration is %v; expected at least 1s", o.Duration)
	case min(o.SurgeAt, o.SplitAt, o.ReconnectAt) < 0 || max(o.SurgeAt, o.SplitAt, o.ReconnectAt) >= o.Duration:
		return fmt.Errorf("--surge-at, --split-at and --reconnect-at must lie within --duration %v", o.Duration)
	case o.SurgeEnd != 0 && (o.SurgeEnd <= o.SurgeAt || o.SurgeEnd > o.Duration):
		return fmt.Errorf("--surge-end is %v; expected a time after --surge-at and within --duration", o.SurgeEnd)
	case min(o.CallerCount, o.ScannerCount) < 0 || o.ScanRate != 0 && !isRate(o.ScanRate) || o.ScanTimeout < time.Millisecond:
		return errors.New("--callers, --scanners and --scan-rate must not be negative, and --scan-timeout at least 1ms")
	case o.WatcherCount < 0 || o.WatcherCount > maxWatcherCount:
		return fmt.Errorf("--watchers is %d; expected 0 to %d", o.WatcherCount, maxWatcherCount)
	case o.MoveCount < 0 || o.MoveCount > 0 && (o.Local.NodeCount <= 3 || !o.Local.FreezeAutomation || o.NoSplit):
		return fmt.Errorf("--moves is %d; expected 0, or more with a split, --freeze-automation and over 3 --local-nodes", o.MoveCount)
	case o.ConnectionCount < 1 || o.MaxInFlight < 1:
		return errors.New("--connections and --max-in-flight must be positive")
	case o.SaleCount < 1 || o.SaleCount > maxSaleCount:
		return fmt.Errorf("--onsales is %d; expected 1 to %d", o.SaleCount, maxSaleCount)
	case o.ShardBytes > maxShardBytes:
		return fmt.Errorf("--shard-size is %d bytes; the limit is %d", o.ShardBytes, int64(maxShardBytes))
	case len(o.KeyPrefix) > maxPrefixBytes || strings.ContainsAny(o.KeyPrefix, "#/"):
		return fmt.Errorf("--key-prefix is %q; expected at most %d bytes, without '#' or '/'", o.KeyPrefix, maxPrefixBytes)
	case o.RequestTimeout < time.Millisecond || o.RequestTimeout > time.Minute:
		return fmt.Errorf("--request-timeout is %v; expected 1ms to 1m", o.RequestTimeout)
	case o.LatencyLimit <= 0 || o.SplitTimeout <= 0 || o.FaultDuration <= 0 || o.FaultDelay < 0:
		return errors.New("--p99-limit, --split-timeout and --fault-duration must be positive, and --fault-delay not negative")
	case !slices.Contains(ListInterfaceNames(), o.Interface):
		return fmt.Errorf("--interface is %q; expected one of %s", o.Interface, strings.Join(ListInterfaceNames(), ", "))
	case o.Interface != interfaceStream && o.NaiveClients:
		return errors.New("--naive-clients needs --interface stream, because the other clients do not retry")
	case o.InitialPartCount > pb.MaxSplitChildren || o.InitialPartCount > 1 && o.SurgeAt < 2*time.Second:
		return fmt.Errorf("--initial-parts is %d; expected at most %d, and a --surge-at of at least 2s", o.InitialPartCount, pb.MaxSplitChildren)
	case o.PartCount == 1 || o.PartCount > pb.MaxSplitChildren:
		return fmt.Errorf("--parts is %d; expected 2 to %d", o.PartCount, pb.MaxSplitChildren)
	}
	return o.validateLocal()
}

func (o *Options) validateLocal() error {
	local := &o.Local
	switch {
	case min(local.NodeCount, local.CoresPerNode, local.ShardCount) < 0:
		return errors.New("--local-nodes, --cores-per-node and --shards must not be negative")
	case len(o.Faults) > 0 && local.NodeCount < 3:
		return errors.New("--faults needs --local-nodes of at least 3")
	case local.NodeCount == 0 && (local.CoresPerNode > 0 || local.ShardCount > 0 || local.TLS || local.DiskBytesPerSecond > 0 ||
		local.SharePreload || local.FreezeAutomation || len(local.NodeArguments) > 0 ||
		local.ParentDirectory != "" || local.KeepData || local.PacketsPerSecond > 0):
		return errors.New("--cores-per-node, --shards, --tls, --disk-throttle, --share-preload, " +
			"--packet-rate, --freeze-automation, --node-arg, --data-dir and --keep-data need --local-nodes")
	case local.SharePreload && (o.SaleCount > 1 || o.NeighborRate > 0 || o.Background.ShardCount > 0 || local.ShardCount > 1):
		return errors.New("--share-preload seeds a single shard, so it excludes --onsales, --neighbor-rate, --background-shards and --shards")
	}
	return nil
}

func (o *Options) reportEvent(format string, arguments ...any) {
	o.Observer.ObserveEvent(fmt.Sprintf(format, arguments...))
}

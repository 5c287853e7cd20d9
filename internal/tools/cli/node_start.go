package cli

import (
	"errors"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/daemon"
	"github.com/finchline/splitkv/internal/node/fanin"
	"github.com/finchline/splitkv/internal/platform/heap"
	"github.com/finchline/splitkv/internal/platform/vmclock"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/shard/replica"
)

func newNodeStartCommand() *cobra.Command {
	var (
		config                        daemon.Config
		logLevel, logFormat           string
		injectsFaults, hasEagerRelays bool
		packetRate                    uint
	)
	command := &cobra.Command{
		Use:   "start --data-dir DIRECTORY",
		Short: "Run a node in the foreground",
		Long: `Run a node in the foreground.

With an empty data directory, the node waits for "cluster init", or joins the
cluster that runs at a --join address. On SIGTERM or SIGINT it hands over its
leaderships, finishes its requests and exits.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Logging, err = newLogging(command, logLevel, logFormat); err != nil {
				return err
			}
			command.SetErr(config.LogSink.PriorityWriter()) // The final error must not block the exit.
			if hasEagerRelays {
				config.FanInConfig = fanin.EagerConfig
			}
			if packetRate > 0 {
				rpc.LimitFrameRate(int(packetRate))
			}
			if injectsFaults {
				config.FaultInput = command.InOrStdin()
			}
			if err := errors.Join(validateAddresses("--join", config.JoinAddresses...), config.Complete()); err != nil {
				if _, isLookUpError := errors.AsType[*net.DNSError](err); isLookUpError {
					return err // A supervisor does not restart a node after a usage error.
				}
				return withExitCode(exitUsage, err)
			}
			heap.SetLimit(config.Budget.GetHeapLimitBytes())
			throttle := new(heap.Throttle)
			config.Budget.PaceAllocation, config.Budget.AllocateBuffer = throttle.PaceAllocation, throttle.AllocateBuffer
			heap.FollowAllocation(command.Context())
			if err = daemon.Run(command.Context(), config); errors.Is(err, daemon.ErrWrongCluster) {
				return withExitCode(exitConflict, err)
			} else if errors.Is(err, daemon.ErrStopTimeout) {
				return withExitCode(exitFailure, err)
			}
			return err
		},
	}
	defaults := replica.Config{}.WithDefaults()
	config.SplitBufferDiskBytes, config.AutoSplitBytes = defaults.SplitBufferDiskBytes, defaults.AutoSplitBytes
	config.SnapshotBytesPerSecond = defaults.SnapshotBytesPerSecond
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory for the node's data")
	flags.StringVar(&config.ListenAddress, "listen", defaultAddress, "host:port for clients and other nodes")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "",
		"host:port at which others reach the node (default: --listen, with the host name for a wildcard)")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", "",
		"host:port for the dashboard, metrics and health checks (default: off)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "host:port of other nodes; may include this one")
	flags.StringVar(&config.ClusterID, "cluster-id", "", "refuse to be part of any other cluster")
	flags.StringVar(&config.CertsDirectory, "certs-dir", "", "directory with ca.crt, node.crt and node.key; turns on mutual TLS")
	flags.BoolVar(&config.Insecure, "insecure", false, "allow listening beyond loopback without TLS")
	flags.StringVar(&config.Machine, "machine", "", "label of nodes that fail together (default: the host name)")
	flags.StringVar(&config.Zone, "zone", "", "label of machines that fail together")
	flags.Var((*byteSize)(&config.MemoryLimitBytes), "memory-limit",
		"memory of the whole node, at least 512MiB (default: that of its cgroup or machine)")
	flags.Var((*byteSize)(&config.CacheBytes), "cache-size",
		"memory for cached rows, versions and blocks (default: 8% of --memory-limit, at most 640MiB)")
	flags.Var((*byteSize)(&config.TableIndexBytes), "table-index-size",
		"memory for the filters and indexes of table files, which are 1% to 2% of the data (default: 10% of --memory-limit, if --cache-size leaves that)")
	flags.Var((*byteSize)(&config.DiskBytesPerSecond), "disk-throttle",
		"cap on the bytes written per second, to model a slow disk")
	flags.Var((*byteSize)(&config.SplitBufferDiskBytes), "split-buffer-disk-cap", "disk space at which a replica drops its part of a split, which aborts if a majority does")
	flags.Var((*byteSize)(&config.AutoSplitBytes), "auto-split-size", "size at which a shard splits by itself")
	flags.Var((*byteSize)(&config.SnapshotBytesPerSecond), "snapshot-rate", "cap on the bytes per second of moved replicas")
	flags.DurationVar(&config.MergeDelay, "merge-delay", placement.DefaultMergeDelay,
		"how long a child of an automatic split is small and cold before it merges with its neighbor")
	flags.DurationVar(&config.DeadNodeTimeout, "dead-node-timeout", directory.DefaultDeadNodeTimeout,
		"silence after which a node's replicas are rebuilt elsewhere")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", defaults.ScrubInterval, "time between two verifications of all tables and the log")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", outputText, "text or json")
	flags.StringVar(&config.SeedDirectory, "seed-dir", "", "table files with which a founder's user shard starts")
	flags.StringVar(&config.VMClockPath, "vmclock", vmclock.DevicePath, "file with the virtual machine's generation counter")
	flags.BoolVar(&injectsFaults, "fault-injection", false, "read network faults from standard input")
	flags.BoolVar(&hasEagerRelays, "eager-relays", false, "send clients through gateways under any load")
	flags.BoolVar(&config.SpreadsAllReads, "eager-follower-reads", false, "spread reads over the replicas under any load")
	flags.UintVar(&packetRate, "packet-rate", 0, "cap on the frames sent per second, to model a machine's limit of packets")
	for _, name := range []string{"seed-dir", "vmclock", "fault-injection", "eager-relays", "eager-follower-reads", "packet-rate"} {
		flags.Lookup(name).Hidden = true
	}
	requireFlags(command, "data-dir")
	completeFlag(command, "log-level", "debug", "info", "warn", "error")
	completeFlag(command, "log-format", outputText, outputJSON)
	return command
}

func newLogging(command *cobra.Command, levelName, format string) (daemon.Logging, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return daemon.Logging{}, newUsageError("--log-level is %q; expected debug, info, warn or error", levelName)
	}
	switch format {
	case outputText:
		return daemon.NewLogging(command.ErrOrStderr(), level, slog.NewTextHandler), nil
	case outputJSON:
		return daemon.NewLogging(command.ErrOrStderr(), level, slog.NewJSONHandler), nil
	}
	return daemon.Logging{}, newUsageError("--log-format is %q; expected text or json", format)
}

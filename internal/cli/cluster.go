package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/adminclient"
	"github.com/finchline/splitkv/internal/localcluster"
)

const (
	maxLocalNodes = 1000
	// maxListedShards bounds the unavailable shards that a text status names.
	maxListedShards = 20
)

func newClusterCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Create and inspect a cluster"}
	command.AddCommand(
		newClusterStartCommand(options),
		newClusterInitCommand(options),
		newClusterStatusCommand(options),
		newAutomationCommand(options, "freeze", "Stop automatic splits and moves", true),
		newAutomationCommand(options, "unfreeze", "Resume automatic splits and moves", false),
	)
	return command
}

func newClusterStartCommand(options *globalOptions) *cobra.Command {
	var (
		config localcluster.Options
		layout shardLayout
	)
	command := &cobra.Command{
		Use:   "start [flags] [-- NODE_FLAGS]",
		Short: "Run a local cluster in the foreground, with a process for each node",
		Long: `Run a local cluster in the foreground, with a process for each node.

Node i, counted from 0, serves on 127.0.0.1:<base port + i>. An existing data
directory is reopened and keeps its shards. Flags after -- go to each node.`,
		Example: "  splitkv cluster start --nodes 3 --shards 128 --data-dir data -- --disk-throttle 50MB",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; node flags go after --", arguments[0])
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.NodeCount < 1 || config.NodeCount > maxLocalNodes {
				return newUsageError("--nodes is %d; expected 1 to %d", config.NodeCount, maxLocalNodes)
			}
			if min(config.BasePort, config.HTTPBasePort) < 0 || max(config.BasePort, config.HTTPBasePort)+config.NodeCount > 1<<16 {
				return newUsageError("--base-port and --http-base-port must leave room for %d ports below 65536", config.NodeCount)
			}
			if config.SplitKeys, err = layout.getSplitKeys(); err != nil {
				return err
			}
			config.NodeArguments = arguments
			config.OnExit = func(index int, err error) { fmt.Fprintf(command.ErrOrStderr(), "Node %d: %v\n", index, err) }
			return runLocalCluster(command, options, config)
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.NodeCount, "nodes", 3, "number of nodes")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory for the nodes' data and logs (default: temporary, deleted on exit)")
	flags.IntVar(&config.BasePort, "base-port", defaultPort, "port of node 0; 0 selects free ports")
	flags.IntVar(&config.HTTPBasePort, "http-base-port", 0, "HTTP port of node 0 (default: free ports)")
	flags.StringVar(&config.CertsDirectory, "certs-dir", "", "directory with ca.crt, node.crt and node.key; turns on TLS")
	layout.addFlags(command)
	return command
}

func runLocalCluster(command *cobra.Command, options *globalOptions, config localcluster.Options) error {
	cluster, err := localcluster.Start(command.Context(), config)
	if err != nil {
		return err
	}
	type localNode struct {
		ID            uint64 `json:"id,string"`
		Address       string `json:"address"`
		HTTPAddress   string `json:"http_address"`
		DataDirectory string `json:"data_directory"`
		LogFile       string `json:"log_file"`
	}
	var nodes []localNode
	for index, address := range cluster.Endpoints() {
		nodes = append(nodes, localNode{uint64(cluster.NodeID(index)), address, cluster.HTTPAddress(index), cluster.NodeDirectory(index), cluster.LogPath(index)})
	}
	err = options.printResult(command, map[string]any{"endpoints": cluster.Endpoints(), "nodes": nodes}, func(output io.Writer) {
		printRow(output, "NODE", "ADDRESS", "HTTP", "LOG")
		for _, node := range nodes {
			printRow(output, node.ID, node.Address, node.HTTPAddress, node.LogFile)
		}
		dataFate := "stays in " + config.DataDirectory
		if config.DataDirectory == "" {
			dataFate = "is deleted; --data-dir keeps it"
		}
		fmt.Fprintf(output, "\nThe cluster is ready. On Ctrl-C it stops, and its data %s.\n", dataFate)
		fmt.Fprintf(output, "  export SPLITKV_ENDPOINTS=%s\n", strings.Join(cluster.Endpoints(), ","))
	})
	if err == nil {
		<-command.Context().Done()
	}
	if closeErr := cluster.Close(); err == nil {
		return closeErr
	}
	return err
}

func newClusterInitCommand(options *globalOptions) *cobra.Command {
	var layout shardLayout
	command := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster on started, empty nodes",
		Long: `Found a cluster on started, empty nodes, and wait until every shard serves.

The founders are the nodes of --endpoints and those in the --join list of the
node that answers. Repeating an interrupted init completes it, with the shards
of the first attempt.`,
		Args: cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			splitKeys, err := layout.getSplitKeys()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), localcluster.InitTimeout)
			defer cancel()
			response, err := admin.InitCluster(ctx, &pb.InitClusterRequest{Addresses: options.endpoints, SplitKeys: splitKeys})
			if adminclient.IsTransient(err) {
				return fmt.Errorf("%w; it is safe to run this command again", err)
			} else if err != nil {
				return err
			}
			progress := newProgressPrinter(command)
			err = admin.WaitUntilServing(ctx, progress.print)
			progress.clear()
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output io.Writer) {
				fmt.Fprintf(output, "Initialized cluster %s. Nodes: %d. Shards: %d.\n", response.ClusterId, len(response.Nodes), response.ShardCount)
			})
		}),
	}
	layout.addFlags(command)
	return command
}

func newClusterStatusCommand(options *globalOptions) *cobra.Command {
	var check, wait bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, and the shards that do not serve",
		Args:  cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			cluster, err := getClusterStatus(command, admin, wait)
			if err != nil {
				return err
			}
			if err := options.printResult(command, cluster, func(output io.Writer) { printCluster(output, cluster) }); err != nil {
				return err
			}
			if obstacle := adminclient.FindObstacle(cluster); check && obstacle != "" {
				return withExitCode(exitUnavailable, errors.New(obstacle))
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&check, "check", false, "exit with code 4 unless every shard serves")
	command.Flags().BoolVar(&wait, "wait", false, "first wait until every shard serves and every voter is current, so that a node can be stopped")
	return command
}

func getClusterStatus(command *cobra.Command, admin *adminclient.Client, waitsForHealth bool) (cluster *pb.GetClusterResponse, err error) {
	request := &pb.GetClusterRequest{CheckShards: true}
	if !waitsForHealth {
		return admin.GetCluster(command.Context(), request)
	}
	progress := newProgressPrinter(command)
	defer progress.clear()
	err = adminclient.Poll(command.Context(), func() (bool, error) {
		if cluster, err = admin.GetCluster(command.Context(), request); err != nil {
			return false, err
		}
		obstacle := adminclient.FindObstacle(cluster)
		if obstacle == "" && cluster.DegradedShardCount > 0 {
			obstacle = fmt.Sprintf("shards with a voter that is down or catching up: %d", cluster.DegradedShardCount)
		}
		if obstacle != "" {
			progress.print(obstacle)
		}
		return obstacle == "", nil
	})
	return cluster, err
}

func printCluster(output io.Writer, cluster *pb.GetClusterResponse) {
	systemState, automation := fmt.Sprintf("led by node %d", cluster.SystemLeaderNodeId), "on"
	if cluster.SystemLeaderNodeId == 0 {
		systemState = "unavailable; the nodes below are from a cache"
	}
	if cluster.AutomationFrozen {
		automation = "frozen"
	}
	printRow(output, "Cluster:", cluster.ClusterId)
	printRow(output, "Shards:", fmt.Sprintf("%d, of which %d do not serve", cluster.ShardCount, len(cluster.UnavailableShards)))
	printRow(output, "Degraded:", fmt.Sprintf("%d with a voter that is down or catching up", cluster.DegradedShardCount))
	printRow(output, "System shard:", systemState)
	printRow(output, "Automation:", automation)
	fmt.Fprintln(output)
	printRow(output, "NODE", "ADDRESS", "MACHINE", "ZONE", "STATE", "LIVE", "REPLICAS", "LEADERS", "CPU", "DISK FREE")
	for _, status := range cluster.Nodes {
		node, load := status.Node, status.Load
		cells := []any{node.Id, node.Address, node.Machine, cmp.Or(node.Zone, "-"), formatEnum(node.State)}
		switch {
		case cluster.SystemLeaderNodeId == 0:
			cells = append(cells, "unknown", "-", "-", "-", "-")
		case !status.Live:
			cells = append(cells, "no", load.GetReplicaCount(), load.GetLeaderCount(), "-", "-")
		default:
			cells = append(cells, "yes", load.GetReplicaCount(), load.GetLeaderCount(), formatPercent(load.GetCpuUtilization()), humanize.IBytes(load.GetDiskFreeBytes()))
		}
		printRow(output, cells...)
	}
	printUnavailable(output, cluster.UnavailableShards)
}

func printUnavailable(output io.Writer, shards []*pb.ShardStatus) {
	if len(shards) == 0 {
		return
	}
	printRow(output, "\nSHARD", "WHY IT DOES NOT SERVE")
	for _, shard := range shards[:min(len(shards), maxListedShards)] {
		printRow(output, shard.GetRoute().GetShard().GetId(), shard.UnavailableReason)
	}
	if len(shards) > maxListedShards {
		fmt.Fprintf(output, "and %d more; --output json lists all\n", len(shards)-maxListedShards)
	}
}

func newAutomationCommand(options *globalOptions, name, summary string, frozen bool) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			if _, err := admin.SetAutomation(command.Context(), &pb.SetAutomationRequest{Frozen: frozen}); err != nil {
				return err
			}
			return options.printResult(command, map[string]bool{"automation_frozen": frozen}, func(output io.Writer) {
				if frozen {
					fmt.Fprintln(output, "Automation is frozen. Commands still split and move shards.")
				} else {
					fmt.Fprintln(output, "Automation is on.")
				}
			})
		}),
	}
}

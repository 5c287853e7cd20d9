package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/internal/tools/localcluster"
)

const maxLocalNodes = 1000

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
			if min(config.BasePort, config.HTTPBasePort) < 0 ||
				max(config.BasePort, config.HTTPBasePort)+config.NodeCount > 1<<16 {
				return newUsageError("--base-port and --http-base-port must leave room for %d ports below 65536",
					config.NodeCount)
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
	flags.StringVar(&config.DataDirectory, "data-dir", "",
		"directory for the nodes' data and logs (default: temporary, deleted on exit)")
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
		nodes = append(nodes, localNode{
			uint64(cluster.NodeID(index)), address, cluster.HTTPAddress(index), cluster.NodeDirectory(index),
			cluster.LogPath(index),
		})
	}
	result := map[string]any{"cluster_id": cluster.GetID(), "endpoints": cluster.Endpoints(), "nodes": nodes}
	err = options.printResult(command, result, func(output io.Writer) {
		printRow(output, "NODE", "ADDRESS", "HTTP", "LOG")
		for _, node := range nodes {
			printRow(output, node.ID, node.Address, node.HTTPAddress, node.LogFile)
		}
		dataRetention := "stays in " + config.DataDirectory
		if config.DataDirectory == "" {
			dataRetention = "is deleted; --data-dir keeps it"
		}
		fmt.Fprintf(output, "\nThe cluster is ready. On Ctrl-C it stops, and its data %s.\n", dataRetention)
		fmt.Fprintf(output, "  export SPLITKV_ENDPOINTS=%s\n", strings.Join(cluster.Endpoints(), ","))
		fmt.Fprintf(output, "  export SPLITKV_CLUSTER_ID=%s\n", cluster.GetID())
	})
	if err == nil {
		<-command.Context().Done()
	}
	if closeErr := cluster.Close(); err == nil {
		return closeErr
	}
	return err
}

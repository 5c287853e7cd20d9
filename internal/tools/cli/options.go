package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/security"
)

const (
	defaultPort = 7400
	outputText  = "text"
	outputJSON  = "json"
)

var defaultAddress = fmt.Sprintf("127.0.0.1:%d", defaultPort)

// globalOptions holds the flags that every command accepts.
type globalOptions struct {
	endpoints                 []string
	clusterID                 string
	output                    string
	caFile, certFile, keyFile string
	dialTimeout               time.Duration
	commandTimeout            time.Duration
}

func (o *globalOptions) addFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringSliceVar(&o.endpoints, "endpoints", []string{defaultAddress}, "host:port of one or more nodes")
	flags.StringVar(&o.clusterID, "cluster-id", "", "the only cluster to call (default: the one that --endpoints agree on)")
	flags.StringVarP(&o.output, "output", "o", outputText, "result format: text or json")
	flags.StringVar(&o.caFile, "cacert", "", "CA certificate file; turns on TLS")
	flags.StringVar(&o.certFile, "cert", "", "client certificate file")
	flags.StringVar(&o.keyFile, "key", "", "client private key file")
	flags.DurationVar(&o.dialTimeout, "dial-timeout", 2*time.Second, "timeout for reaching a node")
	flags.DurationVar(&o.commandTimeout, "command-timeout", 10*time.Second, "timeout for each request")
	completeFlag(root, "output", outputText, outputJSON)
}

func (o *globalOptions) validate() error {
	switch {
	case o.output != outputText && o.output != outputJSON:
		return fmt.Errorf("--output is %q; expected %s or %s", o.output, outputText, outputJSON)
	case o.dialTimeout <= 0 || o.commandTimeout <= 0:
		return errors.New("--dial-timeout and --command-timeout must be positive")
	case len(o.endpoints) == 0:
		return errors.New("--endpoints is empty")
	}
	return validateAddresses("--endpoints", o.endpoints...)
}

func validateAddresses(flagName string, addresses ...string) error {
	for _, address := range addresses {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
			return newUsageError("%s has %q; expected host:port", flagName, address)
		}
	}
	return nil
}

// completeFlag offers values when a shell completes the flag.
func completeFlag(command *cobra.Command, name string, values ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

// loadTLS returns the client's TLS configuration, or nil for plaintext.
func (o *globalOptions) loadTLS() (*tls.Config, error) {
	if o.caFile == "" && o.certFile == "" && o.keyFile == "" {
		return nil, nil
	}
	config, err := security.LoadClientTLS(o.caFile, o.certFile, o.keyFile)
	if err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	return config, nil
}

// dialAdmin returns a client of --endpoints. The caller closes it.
func (o *globalOptions) dialAdmin() (*adminclient.Client, error) {
	tlsConfig, err := o.loadTLS()
	if err != nil {
		return nil, err
	}
	return adminclient.New(adminclient.Options{
		Endpoints: o.endpoints, ClusterID: o.clusterID, TLS: tlsConfig, DialTimeout: o.dialTimeout, CallTimeout: o.commandTimeout,
	})
}

// withAdmin adapts a command that needs a client of --endpoints to cobra's RunE.
func (o *globalOptions) withAdmin(
	run func(*cobra.Command, *adminclient.Client, []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		admin, err := o.dialAdmin()
		if err != nil {
			return err
		}
		defer admin.Close()
		return run(command, admin, arguments)
	}
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

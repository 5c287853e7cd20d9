package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/internal/protocol/security"
)

func newCertCommand(options *globalOptions) *cobra.Command {
	var issue security.IssueOptions
	command := &cobra.Command{
		Use:   "cert",
		Short: "Create, list and revoke TLS certificates",
		Example: `  splitkv cert create-ca
  splitkv cert create-node db1.example.com 10.0.0.1
  splitkv cert create-client alice --role admin --cluster-id r4pn23254t2f65un
  splitkv cert create-client reports --role read-only --prefix order/ --prefix seat/`,
	}
	command.PersistentFlags().StringVar(&issue.Directory, "certs-dir", "certs", "directory of the certificates and keys")

	// newCreateCommand adds the flags and the output that the three create commands share.
	newCreateCommand := func(
		use, short string, validate cobra.PositionalArgs, lifetime time.Duration,
		create func([]string) (security.Files, error),
	) *cobra.Command {
		subcommand := &cobra.Command{Use: use, Short: short, Args: validate}
		flags := subcommand.Flags()
		addCAKeyFlag(subcommand, &issue)
		flags.BoolVar(&issue.Overwrite, "overwrite", false, "replace an existing certificate and key")
		flags.DurationVar(&lifetime, "lifetime", lifetime, "how long the certificate is valid")
		subcommand.RunE = func(command *cobra.Command, arguments []string) error {
			if issue.Lifetime = lifetime; lifetime <= 0 {
				return newUsageError("--lifetime is %s; it must be positive", lifetime)
			}
			files, err := create(arguments)
			if errors.Is(err, fs.ErrExist) {
				return withExitCode(exitConflict, fmt.Errorf("%w; pass --overwrite to replace it", err))
			} else if err != nil {
				return withExitCode(exitUsage, err)
			}
			return options.printResult(command, files, func(output io.Writer) {
				fmt.Fprintf(output, "Created %s and %s\n", files.CertFile, files.KeyFile)
			})
		}
		return subcommand
	}

	createCA := newCreateCommand("create-ca", "Create the certificate authority", cobra.NoArgs, security.DefaultCALifetime,
		func([]string) (security.Files, error) { return security.CreateCA(issue) })
	createNode := newCreateCommand("create-node HOST...",
		"Create a node's certificate for the DNS names and IP addresses by which it is reached",
		cobra.MinimumNArgs(1), security.DefaultCertLifetime,
		func(hosts []string) (security.Files, error) { return security.CreateNodeCert(issue, hosts) })
	var roleName, clusterID string
	var prefixes []string
	createClient := newCreateCommand("create-client NAME", "Create a client's certificate",
		cobra.ExactArgs(1), security.DefaultCertLifetime,
		func(arguments []string) (security.Files, error) {
			role, err := security.ParseRole(roleName)
			if err != nil {
				return security.Files{}, err
			}
			return security.CreateClientCert(issue, security.Identity{Name: arguments[0], Role: role, ClusterID: clusterID, Prefixes: prefixes})
		})
	createClient.Flags().StringVar(&roleName, "role", security.RoleReadWrite.String(), "read-only, read-write or admin")
	createClient.Flags().StringVar(&clusterID, "cluster-id", "", "the only cluster that accepts the certificate")
	createClient.Flags().StringArrayVar(&prefixes, "prefix", nil, "allow only keys that start with this; may be repeated")
	createClient.PostRun = func(command *cobra.Command, _ []string) {
		if clusterID == "" {
			command.PrintErrln("Note: without --cluster-id, every cluster of this CA accepts the certificate. Only 'cluster init' needs that.")
		}
	}
	completeFlag(createClient, "role", security.RoleReadOnly.String(), security.RoleReadWrite.String(),
		security.RoleAdmin.String())

	command.AddCommand(createCA, createNode, createClient, newRevokeCommand(options, &issue), &cobra.Command{
		Use:   "list",
		Short: "List the certificates with their roles and expiry",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return listCertificates(command, options, issue.Directory)
		},
	})
	return command
}

func addCAKeyFlag(command *cobra.Command, issue *security.IssueOptions) {
	command.Flags().StringVar(&issue.CAKeyPath, "ca-key", "", "the CA's private key file (default ca.key in --certs-dir)")
}

func newRevokeCommand(options *globalOptions, issue *security.IssueOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke CERTIFICATE...",
		Short: "Add certificates to the revocation list",
		Long: `Add certificates to ca.crl in --certs-dir. Each CERTIFICATE is a file, or a
serial number as "cert list -o json" shows it. Then copy ca.crl to every node's
--certs-dir: within a second, that node closes and refuses their connections.`,
		Example: "  splitkv cert revoke certs/client.alice.crt",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, targets []string) error {
			path, err := security.RevokeCertificates(*issue, targets)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			return options.printResult(command, map[string]string{"revocation_file": path}, func(output io.Writer) {
				fmt.Fprintf(output, "Updated %s; copy it to the --certs-dir of every node\n", path)
			})
		},
	}
	addCAKeyFlag(command, issue)
	return command
}

func listCertificates(command *cobra.Command, options *globalOptions, directory string) error {
	infos, err := security.ListCertificates(directory)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	return options.printResult(command, map[string]any{"certificates": infos}, func(output io.Writer) {
		printRow(output, "FILE", "ROLE", "NAME", "HOSTS", "EXPIRES", "CLUSTER", "STATUS", "PREFIXES")
		for _, info := range infos {
			printRow(output, info.File, info.Role, quoteKey([]byte(info.Name)), cmp.Or(strings.Join(info.Hosts, ","), "-"),
				info.ExpiresAt.Format(time.DateOnly), cmp.Or(info.ClusterID, "-"),
				cmp.Or(info.Problem, "valid"), cmp.Or(strings.Join(info.Prefixes, ","), "-"))
		}
	})
}

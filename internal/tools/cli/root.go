// Package cli implements the splitkv command line.
//
// Results go to standard output, as text or as JSON; progress and errors go to
// standard error. Each class of failure has its own exit code (see exit.go).
// A SPLITKV_* variable can set a connection, output or node setting (see flags.go).
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/internal/base/buildinfo"
)

// Run executes one command line and returns the process's exit code. SIGINT or
// SIGTERM cancels the command's context; a second signal ends the process.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	output := &trackedWriter{ctx: ctx, writer: stdout}
	root.SetOut(output)
	root.SetErr(stderr)
	started := false
	walkCommands(root, func(command *cobra.Command) {
		run := command.RunE
		if run == nil {
			// Without these, cobra answers an unknown subcommand with help and exit code 0.
			command.Args = cobra.NoArgs
			run = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		command.RunE = func(command *cobra.Command, arguments []string) error {
			started = true
			return run(command, arguments)
		}
	})

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if errors.Is(err, errStoppedBySignal) {
		return exitInterrupted
	}
	exitCode := getExitCode(err, exitFailure)
	if !started {
		exitCode = exitUsage
	} else if ctx.Err() != nil {
		exitCode = getExitCode(err, exitInterrupted)
	}
	if root.Flag("output").Value.String() == outputJSON && !output.hasWritten {
		_ = json.NewEncoder(stdout).Encode(jsonError{describeError(err), exitCode}) // standard error gets err too
	}
	fmt.Fprintln(command.ErrOrStderr(), "Error:", describeError(err))
	if !started {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exitCode
}

type trackedWriter struct {
	ctx        context.Context
	writer     io.Writer
	hasWritten bool
}

func (w *trackedWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	return callUnlessInterrupted(w.ctx, func() (int, error) { return w.writer.Write(data) })
}

// jsonError is the result, under --output json, of a command that fails before it has another.
type jsonError struct {
	Error    string `json:"error"`
	ExitCode int    `json:"exit_code"`
}

func newRootCommand() *cobra.Command {
	options := &globalOptions{}
	root := &cobra.Command{
		Use:           "splitkv",
		Short:         "A replicated key-value store whose hot shards split while taking writes",
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			warnAboutConnectionFlags(command)
			if err := applyEnvironment(command); err != nil {
				return err
			}
			return options.validate()
		},
	}
	options.addFlags(root)
	root.AddCommand(newDataCommands(options)...)
	root.AddCommand(newClusterCommand(options), newNodeCommand(options), newShardCommand(options), newSplitCommand(options))
	root.AddCommand(newCertCommand(options))
	root.AddCommand(newBenchCommand(options), newDemoCommand(options))
	walkCommands(root, makeFlagsStrict)
	return root
}

func walkCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		walkCommands(child, visit)
	}
}

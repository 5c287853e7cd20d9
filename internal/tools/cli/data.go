package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/client"
)

func newDataCommands(options *globalOptions) []*cobra.Command {
	return []*cobra.Command{
		newGetCommand(options), newScanCommand(options), newWatchCommand(options),
		newPutCommand(options), newDeleteCommand(options), newIncrCommand(options),
		newTTLCommand(options), newTxnCommand(options),
		newImportCommand(options), newExportCommand(options), newBackupCommand(options), newArchiveCommand(options),
		addPrefixRestore(options, newRestoreCommand(options)),
	}
}

// withClient runs use with a client of --endpoints, and gives each of the
// client's outcomes its exit code. config holds only timeouts.
func (o *globalOptions) withClient(ctx context.Context, config client.Config, use func(*client.Client) error) (err error) {
	config.Endpoints, config.ClusterID, config.Timeout = o.endpoints, o.clusterID, max(config.Timeout, o.commandTimeout)
	if config.TLS, err = o.loadTLS(); err != nil {
		return err
	}
	dialContext, cancel := context.WithTimeout(ctx, o.dialTimeout)
	defer cancel()
	store, err := client.New(dialContext, config)
	if err == nil {
		defer store.Close()
		err = use(store)
	}
	if outcome, exitCode := classifyOutcome(err); outcome != "" && (ctx.Err() == nil || exitCode == exitUnknownOutcome) {
		return withExitCode(exitCode, err)
	}
	return err
}

// classifyOutcome names a client's error, or returns "" for any other.
func classifyOutcome(err error) (outcome string, exitCode int) {
	if _, ok := errors.AsType[*client.ConflictError](err); ok {
		return "conflict", exitConflict
	}
	if _, ok := errors.AsType[*client.UnknownError](err); ok {
		return "unknown", exitUnknownOutcome
	}
	rejected, ok := errors.AsType[*client.RejectedError](err)
	switch {
	case !ok:
		return "", exitFailure
	case rejected.Reason == client.ReasonInvalid && !errors.Is(err, client.ErrSnapshotLost):
		return "rejected", exitUsage
	case rejected.Reason == client.ReasonPermissionDenied:
		return "rejected", exitPermissionDenied
	}
	return "rejected", exitUnavailable
}

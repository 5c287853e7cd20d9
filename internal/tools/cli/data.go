package cli

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

func newDataCommands(options *globalOptions) []*cobra.Command {
	return []*cobra.Command{
		newGetCommand(options), newScanCommand(options),
		newPutCommand(options), newDeleteCommand(options), newIncrCommand(options),
		newTTLCommand(options), newTxnCommand(options),
		newImportCommand(options), newExportCommand(options), newBackupCommand(options), newRestoreCommand(options),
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
	case rejected.Reason == client.ReasonInvalid:
		return "rejected", exitUsage
	case rejected.Reason == client.ReasonPermissionDenied:
		return "rejected", exitPermissionDenied
	}
	return "rejected", exitUnavailable
}

// argumentEncoding is the --base64 flag: an argument cannot hold a NUL byte.
type argumentEncoding struct{ isBase64 bool }

func addEncodingFlag(command *cobra.Command) *argumentEncoding {
	encoding := &argumentEncoding{}
	command.Flags().BoolVar(&encoding.isBase64, "base64", false, "keys and values in arguments and flags are base64")
	return encoding
}

// decodeInPlace replaces each text with the bytes that it stands for.
func (e *argumentEncoding) decodeInPlace(texts ...*string) error {
	for _, text := range texts {
		if e.isBase64 {
			decoded, err := base64.StdEncoding.DecodeString(*text)
			if err != nil {
				return newUsageError("%.100q is not base64: %w", *text, err)
			}
			*text = string(decoded)
		}
	}
	return nil
}

// rangeFlags selects a range of keys.
type rangeFlags struct {
	prefix, start, end string
	encoding           *argumentEncoding
}

func addRangeFlags(command *cobra.Command) *rangeFlags {
	r := &rangeFlags{encoding: addEncodingFlag(command)}
	command.Flags().StringVar(&r.prefix, "prefix", "", "only keys that start with this")
	command.Flags().StringVar(&r.start, "start", "", "first key, inclusive")
	command.Flags().StringVar(&r.end, "end", "", "last key, exclusive")
	return r
}

// parseRange returns the keys that satisfy all three flags.
func (r *rangeFlags) parseRange() (keys.Range, error) {
	if err := r.encoding.decodeInPlace(&r.prefix, &r.start, &r.end); err != nil {
		return keys.Range{}, err
	}
	bounds := keys.Range{Start: []byte(r.start), End: []byte(r.end)}
	prefixed := keys.Range{Start: []byte(r.prefix), End: keys.PrefixEnd([]byte(r.prefix))}
	if !bounds.Contains(bounds.Start) || !bounds.Overlaps(prefixed) {
		return keys.Range{}, newUsageError("no key with prefix %q lies from --start %q to --end %q", r.prefix, r.start, r.end)
	}
	return bounds.Intersect(prefixed), nil
}

// openInput opens a file, or standard input if path is "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	return file, nil
}

// readInput reads all of openInput, which must hold at most maxBytes.
func readInput(command *cobra.Command, path string, maxBytes int) ([]byte, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, int64(maxBytes)+1))
	if len(data) > maxBytes {
		return nil, newUsageError("input %q is larger than the limit of %d bytes", path, maxBytes)
	}
	return data, err
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/internal/tools/recordsort"
)

type importSummary struct {
	transferSummary
	backup.Omissions
}

func (s importSummary) String() string {
	text := s.transferSummary.String()
	if s.ExpiredCount > 0 {
		text += fmt.Sprintf("; skipped %s expired", humanize.Comma(s.ExpiredCount))
	}
	return text
}

func newImportCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Write records from JSON Lines",
		Long: `Write the records of FILE or standard input, one JSON object a line, plain or gzip:

  {"key": "cart/9", "value": "2 seats", "expires_at": "2030-01-02T15:04:05Z"}

Use "key_base64" and "value_base64" for binary data. The last line for a key
wins, and expired records are skipped. If a key already has a different record,
it is left as it is, the rest is imported, and the exit code is 5.

The whole input is validated and sorted first, so a bad line changes nothing.
After an interruption, the same command continues the import, and writes no
key twice.`,
		Args: cobra.MaximumNArgs(1),
	}
	var settings backup.ImportOptions
	command.Flags().StringVar(&settings.CheckpointPath, "checkpoint", "",
		"name the import in this file, so that a resumed run skips the finished keys instead of comparing them")
	command.Flags().StringVar(&settings.SpoolDirectory, "spool-dir", "",
		"directory for the sorted copy of a pipe, or of a compressed or unsorted file (default: the temporary directory)")
	command.Flags().BoolVar(&settings.Overwrite, "overwrite", false, "replace existing records that differ")
	command.Flags().BoolVar(&settings.Restart, "restart", false,
		"abandon an unfinished import of the same input, and so write its keys again, even those deleted since")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := getPathArgument(arguments)
		if err := checkExportFinished(path); err != nil {
			return err
		}
		if info, err := os.Stat(settings.SpoolDirectory); settings.SpoolDirectory != "" && (err != nil || !info.IsDir()) {
			return newUsageError("--spool-dir %s is not a directory", settings.SpoolDirectory)
		}
		tlsConfig, err := options.loadTLS()
		if err != nil {
			return err
		}
		settings.AllowedKeys = security.GetClientIdentity(tlsConfig).ListAllowedKeys()
		input, err := openInput(command, path)
		if err != nil {
			return err
		}
		defer input.Close()
		return options.withClient(command.Context(), bulkClientConfig, func(store *client.Client) (err error) {
			settings.Notify = newProgressPrinter(command).printNotice
			var summary importSummary
			summary.transferSummary, err = runTransfer(command, "imported", func(progress *backup.Progress) (err error) {
				if file, ok := input.(*os.File); ok {
					if info, err := file.Stat(); err == nil {
						progress.TotalBytes.Store(info.Size())
					}
				}
				summary.Omissions, err = backup.Import(command.Context(), store, input, settings, progress)
				return err
			})
			if err != nil {
				return explainImportError(err)
			}
			err = options.printResult(command, summary, func(output io.Writer) { fmt.Fprintln(output, summary) })
			return cmp.Or(err, explainOmissions(summary.Omissions, settings))
		})
	}
	return command
}

// checkExportFinished looks for the marker of an unfinished export beside path, and beside the file that it links to.
func checkExportFinished(path string) error {
	target, _ := filepath.EvalSymlinks(path) // Opening the file reports an error.
	for _, name := range []string{path, cmp.Or(target, path)} {
		if _, err := os.Stat(name + backup.UnfinishedExportSuffix); err == nil {
			return newUsageError("%s is an unfinished export; complete it with 'export --resume', or delete %[1]s%s",
				name, backup.UnfinishedExportSuffix)
		}
	}
	return nil
}

// explainOmissions returns nil if the cluster holds the last unexpired line of every key.
func explainOmissions(omissions backup.Omissions, settings backup.ImportOptions) error {
	var conflictErr, missingErr error
	const restartAdvice = "--restart writes them again"
	if omissions.ConflictCount > 0 {
		advice := "--overwrite replaces them"
		if settings.Overwrite {
			advice = "another client may have written them after this import did; " + restartAdvice
		}
		conflictErr = fmt.Errorf("kept %s existing records that differ from the input, such as %.100q; %s",
			humanize.Comma(omissions.ConflictCount), omissions.ConflictingKey, advice)
	}
	if omissions.MissingCount > 0 {
		missingErr = fmt.Errorf("did not write %s records: %w; %s",
			humanize.Comma(omissions.MissingCount), backup.ErrMissingKeys, restartAdvice)
	}
	if err := errors.Join(conflictErr, missingErr); err != nil {
		return withExitCode(exitConflict, err)
	}
	return nil
}

func explainImportError(err error) error {
	if _, isBadLine := errors.AsType[*recordsort.LineError](err); isBadLine || errors.Is(err, recordsort.ErrGzip) {
		return withExitCode(exitUsage, fmt.Errorf("%w (nothing was imported)", err))
	}
	if errors.Is(err, recordsort.ErrSpool) {
		return fmt.Errorf("%w; choose another directory with --spool-dir (nothing was imported)", err)
	}
	return err
}

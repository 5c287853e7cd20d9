package cli

import (
	"encoding/base64"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/internal/base/keys"
)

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

func (e *argumentEncoding) decodeList(texts []string) error {
	for index := range texts {
		if err := e.decodeInPlace(&texts[index]); err != nil {
			return err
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

// parseRangeWithPrefix is parseRange for a command whose optional argument is the prefix.
func (r *rangeFlags) parseRangeWithPrefix(arguments []string) (keys.Range, error) {
	if len(arguments) > 0 {
		if r.prefix != "" {
			return keys.Range{}, newUsageError("give PREFIX or --prefix, not both")
		}
		r.prefix = arguments[0]
	}
	return r.parseRange()
}

// openInput opens a file, or standard input if path is "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return callUnlessInterrupted(command.Context(), func() (io.ReadCloser, error) {
		file, err := os.Open(path) // A FIFO blocks until it has a writer.
		if err != nil {
			return nil, withExitCode(exitUsage, err)
		}
		return file, nil
	})
}

// readInput reads all of openInput, which must hold at most maxBytes.
func readInput(command *cobra.Command, path string, maxBytes int) ([]byte, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := callUnlessInterrupted(command.Context(), func() ([]byte, error) { return io.ReadAll(io.LimitReader(input, int64(maxBytes)+1)) })
	if len(data) > maxBytes {
		return nil, newUsageError("input %q is larger than the limit of %d bytes", path, maxBytes)
	}
	return data, err
}

// getPathArgument returns the optional FILE argument, which defaults to "-".
func getPathArgument(arguments []string) string {
	if len(arguments) == 0 {
		return "-"
	}
	return arguments[0]
}

// parseID reads the positional argument called name.
func parseID(name, text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, newUsageError("%s is %q; expected a positive integer", name, text)
	}
	return id, nil
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

// maxTxnFileBytes fits the largest transaction with every byte escaped.
const maxTxnFileBytes = 8 * pb.MaxRequestBytes

// writeOutput is the JSON result of every write command.
type writeOutput struct {
	Outcome  string              `json:"outcome"`
	Version  uint64              `json:"version,omitzero"`
	Counters []int64             `json:"counters,omitzero"`
	Records  []recordjson.Record `json:"records,omitzero"`
	Current  *recordjson.Record  `json:"current,omitzero"`
	Replayed bool                `json:"replayed,omitzero"`
	Error    string              `json:"error,omitzero"`
}

// setWriteAction makes command run the transaction that buildOps returns.
func (o *globalOptions) setWriteAction(command *cobra.Command, buildOps func(arguments []string) ([]client.Op, error)) {
	idempotencyKey := command.Flags().String("idempotency-key", "",
		"for 10 minutes, repeating the command with this key replays the first result, even a conflict; never base64")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ops, err := buildOps(arguments)
		if err != nil {
			return err
		}
		var txnOptions []client.Option
		if command.Flags().Changed("idempotency-key") {
			txnOptions = append(txnOptions, client.WithIdempotencyKey(*idempotencyKey))
		}
		var result client.Result
		err = o.withClient(command.Context(), client.Config{}, func(store *client.Client) (err error) {
			result, err = store.Txn(command.Context(), ops, txnOptions...)
			return err
		})
		return cmp.Or(err, o.printWrite(command, result, err))
	}
}

// printWrite prints any of the four outcomes as JSON, but only "applied" as
// text, where the error says the rest.
func (o *globalOptions) printWrite(command *cobra.Command, result client.Result, err error) error {
	output := writeOutput{Outcome: "applied", Version: result.Version, Counters: result.Counters, Replayed: result.Replayed}
	for _, record := range result.Records {
		output.Records = append(output.Records, recordjson.NewRecord(record))
	}
	if err != nil {
		outcome, _ := classifyOutcome(err)
		if outcome == "" || o.output == outputText {
			return nil
		}
		output = writeOutput{Outcome: outcome, Error: err.Error()}
		if conflict, ok := errors.AsType[*client.ConflictError](err); ok {
			output.Current, output.Replayed = new(recordjson.NewRecord(conflict.Current)), conflict.Replayed
		}
	}
	if result.Replayed && o.output == outputText {
		fmt.Fprintln(command.ErrOrStderr(), "This result is replayed from the first use of the idempotency key; nothing was written now.")
	}
	return o.printResult(command, output, func(text io.Writer) {
		if command.Name() != "incr" && result.Version != 0 {
			fmt.Fprintf(text, "applied at version %d\n", result.Version)
		}
		for _, counter := range result.Counters {
			fmt.Fprintln(text, counter)
		}
		for _, record := range result.Records {
			if record.Version == 0 {
				fmt.Fprintf(text, "%q absent\n", record.Key)
			} else {
				fmt.Fprintf(text, "%q %q\n", record.Key, record.Value)
			}
		}
	})
}

// setKeyWriteAction is setWriteAction for a command whose first argument is a
// key, on which flags set conditions.
func (o *globalOptions) setKeyWriteAction(
	command *cobra.Command, encoding *argumentEncoding,
	buildOp func(key string, rest []string, options []client.Option) (client.Op, error),
) {
	flags := command.Flags()
	ifAbsent := flags.Bool("if-absent", false, "only if the key has no record")
	ifPresent := flags.Bool("if-present", false, "only if the key has a record")
	ifVersion := flags.Uint64("if-version", 0, "only if the record has this version; 0 means absent")
	ifValue := flags.String("if-value", "", "only if the record has this value")
	for _, other := range []string{"if-present", "if-version", "if-value"} {
		command.MarkFlagsMutuallyExclusive("if-absent", other)
	}
	o.setWriteAction(command, func(arguments []string) ([]client.Op, error) {
		if err := encoding.decodeInPlace(&arguments[0], ifValue); err != nil {
			return nil, err
		}
		var options []client.Option
		options = appendOptionIf(options, *ifAbsent, client.IfAbsent())
		options = appendOptionIf(options, *ifPresent, client.IfPresent())
		options = appendOptionIf(options, flags.Changed("if-version"), client.IfVersion(*ifVersion))
		options = appendOptionIf(options, flags.Changed("if-value"), client.IfValue([]byte(*ifValue)))
		op, err := buildOp(arguments[0], arguments[1:], options)
		return []client.Op{op}, err
	})
}

func appendOptionIf(options []client.Option, condition bool, option client.Option) []client.Option {
	if condition {
		return append(options, option)
	}
	return options
}

func newPutCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Set a key's value",
		Example: `  splitkv put 'seat/e42/sec101#r7s12' cart-9 --if-absent --ttl 10m
  splitkv put map/e42 --value-file map.png`,
		Args: cobra.RangeArgs(1, 2),
	}
	encoding := addEncodingFlag(command)
	ttl := command.Flags().Duration("ttl", 0, "expire the record after this long")
	valueFile := command.Flags().String("value-file", "",
		"read the value's bytes from this file, or from standard input if it is -")
	options.setKeyWriteAction(command, encoding, func(key string, rest []string, options []client.Option) (client.Op, error) {
		options = appendOptionIf(options, command.Flags().Changed("ttl"), client.WithTTL(*ttl))
		switch {
		case (len(rest) > 0) == command.Flags().Changed("value-file"):
			return client.Op{}, newUsageError("give either VALUE or --value-file")
		case len(rest) == 0:
			value, err := readInput(command, *valueFile, pb.MaxValueBytes)
			return client.OpPut(key, value, options...), err
		}
		err := encoding.decodeInPlace(&rest[0])
		return client.OpPut(key, []byte(rest[0]), options...), err
	})
	return command
}

func newIncrCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "incr KEY [DELTA]",
		Short: "Add to a counter and print the sum",
		Long: `Add to a key's decimal value and print the sum. An absent key counts as 0.
A sum outside --min and --max, or a value that is no integer, is a conflict.
A negative DELTA looks like a flag, so pass it with --by.`,
		Example: `  splitkv incr standing/e42 500
  splitkv incr standing/e42 --by -2 --min 0`,
		Args: cobra.RangeArgs(1, 2),
	}
	flags := command.Flags()
	delta := flags.Int64("by", 1, "the amount to add")
	lowest := flags.Int64("min", 0, "the lowest allowed sum")
	highest := flags.Int64("max", 0, "the highest allowed sum")
	ttl := flags.Duration("ttl", 0, "expire the record after this long; by default it keeps its TTL")
	encoding := addEncodingFlag(command)
	options.setKeyWriteAction(command, encoding, func(key string, rest []string, options []client.Option) (_ client.Op, err error) {
		if len(rest) > 0 {
			if flags.Changed("by") {
				return client.Op{}, newUsageError("give DELTA or --by, not both")
			}
			if *delta, err = strconv.ParseInt(rest[0], 10, 64); err != nil {
				return client.Op{}, newUsageError("DELTA is %q; expected a 64-bit integer", rest[0])
			}
		}
		options = appendOptionIf(options, flags.Changed("min"), client.WithMin(*lowest))
		options = appendOptionIf(options, flags.Changed("max"), client.WithMax(*highest))
		options = appendOptionIf(options, flags.Changed("ttl"), client.WithTTL(*ttl))
		return client.OpIncrement(key, *delta, options...), nil
	})
	return command
}

func newTTLCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "ttl KEY [DURATION]",
		Short: "Replace or remove a record's TTL",
		Example: `  splitkv ttl 'seat/e42/sec101#r7s12' 5m --if-value cart-9
  splitkv ttl 'seat/e42/sec101#r7s12' --remove --if-value cart-9`,
		Args: cobra.RangeArgs(1, 2),
	}
	remove := command.Flags().Bool("remove", false, "make the record permanent")
	encoding := addEncodingFlag(command)
	options.setKeyWriteAction(command, encoding, func(key string, rest []string, options []client.Option) (_ client.Op, err error) {
		if *remove == (len(rest) > 0) {
			return client.Op{}, newUsageError("give either DURATION or --remove")
		}
		var ttl time.Duration
		if !*remove {
			if ttl, err = time.ParseDuration(rest[0]); err != nil || ttl <= 0 {
				return client.Op{}, newUsageError("DURATION is %q; expected a positive duration such as 10m", rest[0])
			}
		}
		return client.OpSetTTL(key, ttl, options...), nil
	})
	return command
}

func newTxnCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Read and write several keys, all or none",
		Long: `Apply a JSON array of operations, read from FILE or standard input, all or none.
The keys may lie in any partitions and shards.

Each operation has "op" and "key", and may have the conditions "if_absent",
"if_present", "if_version" and "if_value".

  put     "value", optional "ttl"
  delete
  incr    optional "by", "min", "max" and "ttl"
  ttl     "ttl"; "0s" removes it
  get     returns the record, as the earlier operations have left it
  check   conditions only

For binary data, use "key_base64", "value_base64" and "if_value_base64".`,
		Example: `  echo '[{"op": "put", "key": "seat/e42/sec101#r8s1", "value": "cart-9", "ttl": "10m", "if_absent": true},
         {"op": "put", "key": "seat/e42/sec101#r8s2", "value": "cart-9", "ttl": "10m", "if_absent": true}]' | splitkv txn`,
		Args: cobra.MaximumNArgs(1),
	}
	options.setWriteAction(command, func(arguments []string) ([]client.Op, error) {
		data, err := readInput(command, getPathArgument(arguments), maxTxnFileBytes)
		if err != nil {
			return nil, err
		}
		ops, err := recordjson.ParseTxn(data)
		if err != nil {
			return nil, withExitCode(exitUsage, err)
		}
		return ops, nil
	})
	return command
}

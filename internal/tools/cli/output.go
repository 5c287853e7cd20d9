package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// printResult writes a command's result to standard output: value as one line
// of JSON under --output json, else what printText writes, with tab-separated
// cells aligned in columns. A protobuf message uses the protobuf JSON mapping.
func (o *globalOptions) printResult(command *cobra.Command, value any, printText func(io.Writer)) error {
	if o.output == outputText {
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		printText(table)
		return table.Flush()
	}
	if message, ok := value.(proto.Message); ok {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return err
		}
		// The encoder below removes the random spaces that protojson inserts.
		value = json.RawMessage(encoded)
	}
	return json.NewEncoder(command.OutOrStdout()).Encode(value)
}

// printRow writes one row of a table.
func printRow(output io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
	}
	fmt.Fprintln(output, strings.Join(texts, "\t"))
}

package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// parseID reads the positional argument called name.
func parseID(name, text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, newUsageError("%s is %q; expected a positive integer", name, text)
	}
	return id, nil
}

// quoteKey escapes a key, so that no byte of it can control a terminal or break a table.
func quoteKey(key []byte) string { return strconv.Quote(string(key)) }

// appendQuoted is strconv.AppendQuote, but several times as fast for printable ASCII.
func appendQuoted(output, text []byte) []byte {
	quoted := append(slices.Grow(output, len(text)+len(`""`)), '"')
	for _, character := range text {
		if character < ' ' || character > '~' {
			return strconv.AppendQuote(output, string(text))
		} else if character == '"' || character == '\\' {
			quoted = append(quoted, '\\')
		}
		quoted = append(quoted, character)
	}
	return append(quoted, '"')
}

// formatEnum turns a protobuf enum value such as STATE_RUNNING into "running".
func formatEnum(value fmt.Stringer) string {
	_, name, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(strings.ReplaceAll(name, "_", " "))
}

func formatByteRate(bytesPerSecond uint64) string { return humanize.IBytes(bytesPerSecond) + "/s" }

func formatPercent(fraction float64) string { return fmt.Sprintf("%.0f%%", fraction*100) }

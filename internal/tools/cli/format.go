package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"
)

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

func formatByteRate(bytesPerSecond uint64) string { return humanize.IBytes(bytesPerSecond) + "/s" }

func formatPercent(fraction float64) string { return fmt.Sprintf("%.0f%%", fraction*100) }

// replaceControlCharacters keeps a user's text from controlling a terminal or breaking a table.
func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return unicode.ReplacementChar
	}, text)
}

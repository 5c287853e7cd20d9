package recordjson

import (
	"io"
	"time"

	"github.com/finchline/splitkv/client"
)

// WriteEventLine writes one line for an event whose kind has the given name.
func WriteEventLine(output io.Writer, name string, record client.Record) error {
	_, err := writeEncoded(output, record.Key, struct {
		Event string `json:"event"`
		Record
	}{name, NewRecord(record)})
	return err
}

// WriteRangeEventLine is WriteEventLine for the deletion of a range. Without an upper bound, the line has no end.
func WriteRangeEventLine(output io.Writer, name, start, end string) error {
	line := struct {
		Event       string  `json:"event"`
		Start       *string `json:"start,omitzero"`
		StartBase64 *string `json:"start_base64,omitzero"`
		End         *string `json:"end,omitzero"`
		EndBase64   *string `json:"end_base64,omitzero"`
	}{Event: name}
	if line.Start, line.StartBase64 = encodeBytes(start); end != "" {
		line.End, line.EndBase64 = encodeBytes(end)
	}
	_, err := writeEncoded(output, start, line)
	return err
}

// WriteCursorLine writes the line that follows the events of changes.
func WriteCursorLine(output io.Writer, changes client.Changes) error {
	_, err := writeEncoded(output, "", struct {
		Event          string    `json:"event"`
		Cursor         string    `json:"cursor"`
		Established    bool      `json:"established"`
		CompleteBefore time.Time `json:"complete_before,omitzero"`
	}{"cursor", changes.Cursor, changes.Established, changes.CompleteBefore.UTC()})
	return err
}

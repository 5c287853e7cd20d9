// Package recordjson is the JSON form of records and transactions, shared by
// the command line, import and export.
//
// JSON strings hold text, but keys and values are bytes. Each therefore has two
// fields, of which one is used: "key" if it is valid UTF-8, else "key_base64".
// Decoding is strict, because a misspelled field or a replaced byte would
// silently store the wrong data.
package recordjson

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// Record is one line of an export. An absent key has no value and version 0.
type Record struct {
	Pair
	Version   uint64 `json:"version"`
	ExpiresAt *Time  `json:"expires_at,omitzero"`
}

// Time is a time in RFC 3339, which also allows a space for the "T", and lower case.
// The offset may lack its colon or its minutes, as strftime and PostgreSQL write it.
type Time time.Time

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return time.Time(t).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Time) UnmarshalText(text []byte) error {
	text = bytes.Replace(bytes.ToUpper(text), []byte(" "), []byte("T"), 1)
	switch signIndex := bytes.LastIndexAny(text, "+-"); len(text) - signIndex {
	case len("+07"):
		text = append(text, ":00"...)
	case len("+0700"):
		text = slices.Insert(text, len(text)-len("00"), ':')
	}
	return (*time.Time)(t).UnmarshalText(text)
}

// Pair holds a key and a value, each in one of its two forms.
type Pair struct {
	Key         *string `json:"key,omitzero"`
	KeyBase64   *string `json:"key_base64,omitzero"`
	Value       *string `json:"value,omitzero"`
	ValueBase64 *string `json:"value_base64,omitzero"`
}

// NewRecord returns the JSON form of record.
func NewRecord(record client.Record) Record {
	encoded := Record{Version: record.Version}
	encoded.Key, encoded.KeyBase64 = encodeBytes(record.Key)
	if record.Version != 0 {
		encoded.Value, encoded.ValueBase64 = encodeBytes(string(record.Value))
	}
	if !record.ExpiresAt.IsZero() {
		// Release 7744f2b stored later times, which RFC 3339 cannot express.
		encoded.ExpiresAt = new(Time(time.UnixMicro(min(record.ExpiresAt.UnixMicro(), pb.MaxExpiryMicros)).UTC()))
	}
	return encoded
}

// WriteLine writes record as one line, and returns the line's length.
func WriteLine(output io.Writer, record client.Record) (int, error) {
	return writeEncoded(output, record.Key, NewRecord(record))
}

// WriteKeyLine is WriteLine without a value field, so that an import refuses the line.
func WriteKeyLine(output io.Writer, record client.Record) error {
	encoded := NewRecord(record)
	encoded.Value, encoded.ValueBase64 = nil, nil
	_, err := writeEncoded(output, record.Key, encoded)
	return err
}

func writeEncoded(output io.Writer, key string, encoded any) (int, error) {
	line, err := json.Marshal(encoded)
	if err != nil {
		return 0, fmt.Errorf("encode key %.100q: %w", key, err)
	}
	return output.Write(append(line, '\n'))
}

// IsBlank reports whether line holds only white space, after an optional byte order mark.
func IsBlank(line []byte) bool {
	return len(bytes.TrimSpace(bytes.TrimPrefix(line, byteOrderMark))) == 0
}

// ParseRecord decodes one record, and checks it against the cluster's limits.
func ParseRecord(line []byte) (client.Record, error) {
	var encoded Record
	if err := unmarshalStrictly(line, &encoded); err != nil {
		return client.Record{}, err
	}
	key, err := decodeBytes("key", encoded.Key, encoded.KeyBase64)
	if err != nil {
		return client.Record{}, err
	}
	value, err := decodeBytes("value", encoded.Value, encoded.ValueBase64)
	if err != nil {
		return client.Record{}, err
	}
	record := client.Record{Key: string(key), Value: value, Version: encoded.Version}
	if encoded.ExpiresAt != nil {
		if record.ExpiresAt = time.Time(*encoded.ExpiresAt).Truncate(time.Microsecond); record.ExpiresAt.IsZero() {
			return client.Record{}, errors.New(`field "expires_at" is the zero time, which may mean either expired or ` +
				`no TTL; omit it for a record without a TTL`)
		}
		if _, err := pb.ConvertExpiry(record.ExpiresAt); err != nil {
			return client.Record{}, fmt.Errorf(`field "expires_at": %w`, err)
		}
	}
	if err := pb.ValidateLoadedVersion(record.Version, time.Now()); err != nil {
		return client.Record{}, err
	}
	return record, pb.ValidateRecord(key, value)
}

func encodeBytes(data string) (text, base64Text *string) {
	if utf8.ValidString(data) {
		return &data, nil
	}
	return nil, new(base64.StdEncoding.EncodeToString([]byte(data)))
}

func decodeBytes(name string, text, base64Text *string) ([]byte, error) {
	switch {
	case (text == nil) == (base64Text == nil):
		return nil, fmt.Errorf(`expected exactly one of "%s" and "%[1]s_base64"`, name)
	case text != nil:
		return []byte(*text), nil
	}
	data, err := base64.StdEncoding.DecodeString(*base64Text)
	if err != nil {
		return nil, fmt.Errorf(`field "%s_base64": %w`, name, err)
	}
	return data, nil
}

var (
	byteOrderMark = []byte("\ufeff")
	strictOptions = json.RejectUnknownMembers(true)
)

// unmarshalStrictly words its errors in JSON's terms rather than Go's.
func unmarshalStrictly(data []byte, target any) error {
	data = bytes.TrimPrefix(data, byteOrderMark)
	err := json.Unmarshal(data, target, strictOptions)
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case err == nil:
		return nil
	case !ok || semantic.JSONKind == '"' && semantic.JSONPointer == "" && !jsontext.Value(data).IsValid():
		return errors.New("invalid JSON: " + describeSyntaxError(data, err))
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %.100q", semantic.JSONPointer.LastToken())
	case semantic.JSONPointer == "":
		return fmt.Errorf("expected %s", describeType(semantic.GoType))
	}
	return fmt.Errorf("field %.100q must be %s", semantic.JSONPointer.LastToken(), describeType(semantic.GoType))
}

// describeSyntaxError names the format that data has instead, if it is a common one.
func describeSyntaxError(data []byte, err error) string {
	text := bytes.TrimSpace(data)
	switch {
	case bytes.HasPrefix(data, []byte("\xff\xfe")), bytes.HasPrefix(data, []byte("\xfe\xff")),
		bytes.Contains(data, []byte("\x00\"\x00")):
		return "the text is UTF-16; convert it to UTF-8, as with 'iconv -f UTF-16 -t UTF-8'"
	case len(text) == 0 || text[0] == '{' || text[0] == '[':
	case !utf8.Valid(text):
		return "the data is binary; if it is compressed, decompress it first"
	case bytes.ContainsAny(text, ",;\t"):
		return fmt.Sprintf("%.40q looks like CSV; convert each row to a JSON object", text)
	}
	return strings.TrimPrefix(err.Error(), "jsontext: ")
}

func describeType(expected reflect.Type) string {
	switch kind := expected.Kind(); {
	case expected == reflect.TypeFor[Time]():
		return `an RFC 3339 time with a time zone, such as "2030-01-02T15:04:05Z"`
	case kind == reflect.Struct:
		return "a JSON object"
	case kind == reflect.Slice:
		return "a JSON array"
	case kind == reflect.String:
		return "a string"
	case kind == reflect.Bool:
		return "true or false"
	case kind == reflect.Uint64:
		return "a non-negative 64-bit integer"
	}
	return "a 64-bit integer"
}

package recordjson

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

func requireRoundTrip(t require.TestingT, record client.Record) {
	var line bytes.Buffer
	_, err := WriteLine(&line, record)
	require.NoError(t, err)
	require.Equal(t, 1, bytes.Count(line.Bytes(), []byte("\n")))
	parsed, err := ParseRecord(line.Bytes())
	require.NoError(t, err)
	require.Equal(t, record.Key, parsed.Key)
	require.Equal(t, string(record.Value), string(parsed.Value))
	require.Equal(t, record.Version, parsed.Version)
	require.True(t, record.ExpiresAt.Equal(parsed.ExpiresAt))
}

func TestRecordRoundTrip(t *testing.T) {
	data := rapid.OneOf(rapid.String(), rapid.Map(rapid.SliceOf(rapid.Byte()), func(b []byte) string { return string(b) }))
	rapid.Check(t, func(t *rapid.T) {
		requireRoundTrip(t, client.Record{
			Key: "k" + data.Draw(t, "key"), Value: []byte(data.Draw(t, "value")),
			Version:   rapid.Uint64Range(1, 1<<62).Draw(t, "version"),
			ExpiresAt: time.UnixMicro(rapid.Int64Range(1, pb.MaxExpiryMicros).Draw(t, "expires_at")),
		})
	})
}

func TestStoredExpiryAfterYear9999IsExported(t *testing.T) {
	var line bytes.Buffer
	_, err := WriteLine(&line, client.Record{Key: "a", Version: 1, ExpiresAt: time.UnixMicro(math.MaxInt64)})
	require.NoError(t, err)
	require.Contains(t, line.String(), "9999-12-31T23:59:59.999999Z")
}

func TestBadRecordNamesItsCause(t *testing.T) {
	for line, expectedMessage := range map[string]string{
		`{"key": "a"}`:                                                    `exactly one of "value" and "value_base64"`,
		`{"key": "a", "value": null}`:                                     `exactly one of "value" and "value_base64"`,
		`{"key": "a", "key_base64": "YQ==", "value": ""}`:                 `exactly one of "key" and "key_base64"`,
		`{"key": "", "value": ""}`:                                        "key is empty",
		`{"Key": "a", "value": ""}`:                                       `unknown field "Key"`,
		`{"key": "a", "value": 5}`:                                        `field "value" must be a string`,
		`{"key": "a", "value_base64": "*"}`:                               `field "value_base64": illegal base64`,
		`{"key": "a", "value": "", "expires_at": "2030-01-02"}`:           "RFC 3339",
		`{"key": "a", "value": "", "version": -1}`:                        "non-negative",
		`{"key": "a", "value": "", "key": "b"}`:                           "duplicate",
		`{"key": "a", "value": ""} {"key": "b", "value": ""}`:             "after top-level value",
		"{\"key\": \"a\", \"value\": \"caf\xe9\"}":                        "invalid UTF-8",
		`{"key":"a","value":"","expires_at":"9999-12-31T23:59:59-05:00"}`: "year 10000 in UTC",
		`{"key":"a","value":"","expires_at":"0001-01-01T00:00:00Z"}`:      "is the zero time",
		`{"key":"a","value":"","version":18446744073709551615}`:           "the limit is",
		`["a", "b"]`: "expected a JSON object",
		`{"key":"` + strings.Repeat("k", 4097) + `","value":""}`: "the limit is 4096",
	} {
		_, err := ParseRecord([]byte(line))
		require.ErrorContains(t, err, expectedMessage, "%.80s", line)
	}
}

func TestBadTxnNamesItsCause(t *testing.T) {
	for text, expectedMessage := range map[string]string{
		`{"op": "put"}`: "expected a JSON array",
		`[{"op": "delete", "key": "a"}, {"key": "a"}]`:            `operation 2: field "op" is ""`,
		`[{"op": "put", "key": "a", "value": "", "if_abset": 1}]`: `unknown field "if_abset"`,
		`[{"op": "put", "key": "a", "value": "", "ttl": "10"}]`:   `expected a duration`,
		`[{"op": "delete", "key": "a", "value": "b"}]`:            `a value needs "op": "put"`,
		`[{"op": "put", "key": "a", "value": "", "by": 1}]`:       `field "by" needs`,
		`[{"op": "delete", "key": "a", "if_version": null}]`:      `field "if_version" is null`,
		`[{"op": "ttl", "key": "a"}]`:                             `needs the field "ttl"`,
	} {
		_, err := ParseTxn([]byte(text))
		require.ErrorContains(t, err, expectedMessage, text)
	}
}

func FuzzParseRecord(f *testing.F) {
	f.Add([]byte(`{"key_base64": "/w==", "value": "v", "version": 3, "expires_at": "2030-01-02T15:04:05.5+01:00"}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		// An expired record is never exported.
		if record, err := ParseRecord(line); err == nil && record.Version > 0 && record.ExpiresAt.UTC().Year() > 0 {
			requireRoundTrip(t, record)
		}
	})
}

func FuzzParseTxn(f *testing.F) {
	f.Add([]byte(`[{"op": "incr", "key": "a#1", "by": -1, "min": 0, "ttl": "1s"}, {"op": "check", "key": "a#2", "if_value": "x"}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if ops, err := ParseTxn(data); err != nil {
			require.Nil(t, ops)
		}
	})
}

func TestParseTxnRefusesFalseCondition(t *testing.T) {
	for _, name := range []string{"if_absent", "if_present"} {
		_, err := ParseTxn([]byte(`[{"op": "delete", "key": "seat", "` + name + `": false}]`))
		require.ErrorContains(t, err, `field "`+name+`" is false`)
	}
	_, err := ParseTxn([]byte(`[{"op": "delete", "key": "seat", "if_absent": false, "if_present": true}]`))
	require.NoError(t, err)
}

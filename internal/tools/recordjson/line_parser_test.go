package recordjson

import (
	"archive/tar"
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestLineErrorNamesFormatOfInput(t *testing.T) {
	const object = `{"key":"k","value":"v"}`
	var archive bytes.Buffer
	require.NoError(t, tar.NewWriter(&archive).WriteHeader(&tar.Header{Name: "2027.jsonl"}))
	for line, expectedCause := range map[string]string{
		archive.String() + object: "tar archive",
		"PK\x03\x04\x14\x00":      "zip archive",
		"\ufeff[\r\n":             "not an array",
		"[" + strings.Repeat(object+",", MaxLineBytes/len(object)): "not an array",
		"{\n":                  "indented JSON",
		`{ "key": "k",` + "\n": "indented JSON",
		object + "\r" + object: "CR alone",
		`{"key":"k","val`:      "unexpected EOF",
	} {
		_, err := new(LineParser).ParseLine([]byte(line), new(pb.Record))
		require.ErrorContains(t, err, expectedCause)
	}
}

func TestExpiryAcceptsEveryFormOfOffset(t *testing.T) {
	for _, expiry := range []string{"1970-01-01T02:00:01+02:00", "1970-01-01T05:30:01+0530", "1969-12-31 19:00:01-05"} {
		record, err := ParseRecord([]byte(`{"key":"k","value":"","expires_at":"` + expiry + `"}`))
		require.NoError(t, err)
		require.EqualValues(t, 1, record.ExpiresAt.Unix())
	}
}

var ordinaryLines = []string{
	`{"key":"cart/0123456789","value":"","version":0}`,
	` { "value" : "{\"seats\": 2} é\u00e9\ud83c\udfab\\" , "\u006bey" : "k" } ` + "\r\n",
	`{"key_base64":"AP8=","value_base64":"\/wAK","version":41,"expires_at":"2030-01-02T15:04:05.0000069Z"}`,
}

func TestScannerAcceptsOrdinaryLines(t *testing.T) {
	for _, line := range ordinaryLines {
		require.True(t, new(lineScanner).scanRecord([]byte(line), new(pb.Record)), line)
	}
}

func FuzzParseLine(f *testing.F) {
	for _, line := range ordinaryLines {
		f.Add([]byte(line))
	}
	for _, ending := range []string{
		`"",}`, `""}}`, `"\ud83c"}`, "\"\t\"}", "\"\xff\"}", `null}`, `"","key_base64":"aw=="}`, `"","version":01}`, `"","version":1.5}`,
		`"","version":18446744073709551615}`, `"","expires_at":"0001-01-01T00:00:00.0000001Z"}`, `"","expires_at":"9999-12-31T23:00:00-05:00"}`,
	} {
		f.Add([]byte(`{"key":"k","value":` + ending))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		scanned := &pb.Record{Version: 1, ExpiresAtMicros: 1}
		if !new(lineScanner).scanRecord(line, scanned) {
			return
		}
		parsed, err := ParseRecord(line)
		require.NoError(t, err)
		expiry, err := pb.ConvertExpiry(parsed.ExpiresAt)
		require.NoError(t, err)
		require.Equal(t, []any{parsed.Key, string(parsed.Value), parsed.Version, expiry},
			[]any{string(scanned.Key), string(scanned.Value), scanned.Version, scanned.ExpiresAtMicros})
	})
}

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

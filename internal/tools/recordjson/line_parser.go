package recordjson

import (
	"bytes"
	"errors"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// MaxLineBytes fits the largest record with every byte escaped.
const MaxLineBytes = 8 << 20

// LineParser decodes the lines of an import. Its zero value is ready.
type LineParser struct{ scanner lineScanner }

// ParseLine is ParseRecord for a line that may be blank. The key and the
// value of record may alias line, and are valid until the next call.
func (p *LineParser) ParseLine(line []byte, record *pb.Record) (isBlank bool, _ error) {
	if len(line) > MaxLineBytes {
		return false, explainLineError(line, fmt.Errorf("longer than the limit of %d bytes", MaxLineBytes))
	}
	if p.scanner.scanRecord(line, record) {
		return false, nil
	}
	if IsBlank(line) {
		return true, nil
	}
	parsed, err := ParseRecord(line)
	if err != nil {
		return false, explainLineError(line, err)
	}
	record.Key, record.Value, record.Version = []byte(parsed.Key), parsed.Value, parsed.Version
	record.ExpiresAtMicros, err = pb.ConvertExpiry(parsed.ExpiresAt)
	return false, err
}

// explainLineError names the format of an input that is not JSON Lines, given the line that failed with err.
func explainLineError(line []byte, err error) error {
	const tarMagicOffset = 257
	text := bytes.TrimSpace(bytes.TrimPrefix(line, byteOrderMark))
	switch {
	case len(line) > tarMagicOffset && bytes.HasPrefix(line[tarMagicOffset-1:], []byte("\x00ustar")):
		return errors.New("the input is a tar archive; extract it, as with 'tar -xOf FILE | splitkv import'")
	case bytes.HasPrefix(line, []byte("PK\x03\x04")):
		return errors.New("the input is a zip archive; extract it, as with 'unzip -p FILE | splitkv import'")
	case bytes.HasPrefix(text, []byte("[")):
		return errors.New("expected one JSON object on each line, not an array; convert it, as with 'jq -c .[] FILE | splitkv import'")
	case bytes.HasPrefix(text, []byte("{")) && (len(text) == 1 || bytes.HasSuffix(text, []byte(`",`))):
		return errors.New("expected a whole JSON object on each line; convert indented JSON, as with 'jq -c . FILE | splitkv import'")
	case bytes.Contains(text, []byte("}\r{")):
		return errors.New(`the lines end with CR alone; convert them, as with "tr '\r' '\n'"`)
	}
	return err
}

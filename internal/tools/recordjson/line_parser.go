package recordjson

import (
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// MaxLineBytes fits the largest record with every byte escaped.
const MaxLineBytes = 8 << 20

// LineParser decodes the lines of an import. Its zero value is ready.
type LineParser struct{}

// ParseLine is ParseRecord for a line that may be blank. The key and the
// value of record may alias line, and are valid until the next call.
func (p *LineParser) ParseLine(line []byte, record *pb.Record) (isBlank bool, _ error) {
	if len(line) > MaxLineBytes {
		return false, fmt.Errorf("longer than the limit of %d bytes", MaxLineBytes)
	}
	if IsBlank(line) {
		return true, nil
	}
	parsed, err := ParseRecord(line)
	if err != nil {
		return false, err
	}
	record.Key, record.Value, record.Version = []byte(parsed.Key), parsed.Value, parsed.Version
	record.ExpiresAtMicros, err = pb.ConvertExpiry(parsed.ExpiresAt)
	return false, err
}

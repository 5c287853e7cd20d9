package recordjson

import (
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// lineScanner decodes ordinary valid lines without reflection or allocation. It only accepts or
// declines: ParseRecord defines the format and words the errors, and FuzzParseLine holds the two equal.
type lineScanner struct {
	unread []byte
	// buffer holds the decoded strings of one line.
	buffer []byte
}

// fieldSet has a bit for each field of a record. A field and its base64 form share one.
type fieldSet uint8

const (
	keyField fieldSet = 1 << iota
	valueField
	versionField
	expiryField

	requiredFields = keyField | valueField
)

// maxScannedVersion is valid at any time.
var maxScannedVersion = pb.GetMaxLoadedVersion(time.Unix(0, 0))

// scanRecord reports whether it has decoded line into record.
func (s *lineScanner) scanRecord(line []byte, record *pb.Record) bool {
	s.unread, s.buffer, record.Version, record.ExpiresAtMicros = line, s.buffer[:0], 0, 0
	var seenFields fieldSet
	for separator := byte('{'); s.skipToken(separator); separator = ',' {
		name, isValid := s.scanString()
		if !isValid || !s.skipToken(':') {
			return false
		}
		field, isValid := s.scanField(name, record)
		if !isValid || seenFields&field != 0 {
			return false
		}
		seenFields |= field
	}
	if seenFields&requiredFields != requiredFields || !s.skipToken('}') {
		return false
	}
	s.skipSpace()
	return len(s.unread) == 0 && pb.ValidateRecord(record.Key, record.Value) == nil
}

func (s *lineScanner) scanField(name []byte, record *pb.Record) (field fieldSet, isValid bool) {
	switch string(name) {
	case "key":
		record.Key, isValid = s.scanString()
		return keyField, isValid
	case "key_base64":
		record.Key, isValid = s.scanBase64()
		return keyField, isValid
	case "value":
		record.Value, isValid = s.scanString()
		return valueField, isValid
	case "value_base64":
		record.Value, isValid = s.scanBase64()
		return valueField, isValid
	case "version":
		record.Version, isValid = s.scanVersion()
		return versionField, isValid
	case "expires_at":
		record.ExpiresAtMicros, isValid = s.scanExpiry()
		return expiryField, isValid
	}
	return 0, false
}

func (s *lineScanner) skipSpace() {
	for len(s.unread) > 0 && (s.unread[0] == ' ' || s.unread[0] == '\n' || s.unread[0] == '\r' || s.unread[0] == '\t') {
		s.unread = s.unread[1:]
	}
}

func (s *lineScanner) skipToken(token byte) bool {
	if s.skipSpace(); len(s.unread) == 0 || s.unread[0] != token {
		return false
	}
	s.unread = s.unread[1:]
	return true
}

func (s *lineScanner) scanString() (decoded []byte, isValid bool) {
	if s.skipSpace(); len(s.unread) == 0 || s.unread[0] != '"' {
		return nil, false
	}
	quoted := s.unread
	end := 1 + countPlainBytes(quoted[1:])
	isPlain := end < len(quoted) && quoted[end] == '"'
	for ; end < len(quoted) && quoted[end] != '"'; end++ {
		if quoted[end] == '\\' {
			end++
		}
	}
	if end >= len(quoted) {
		return nil, false
	}
	if s.unread = quoted[end+1:]; isPlain {
		return quoted[1:end], true
	}
	return s.takeAppended(jsontext.AppendUnquote(s.buffer, quoted[:end+1]))
}

// takeAppended takes the results of a function that has appended to buffer, and returns what it appended.
func (s *lineScanner) takeAppended(buffer []byte, err error) (appended []byte, isValid bool) {
	appended, s.buffer = buffer[len(s.buffer):], buffer
	return appended, err == nil
}

// countPlainBytes returns the length of the prefix of text that is ASCII and needs no escape.
func countPlainBytes(text []byte) (count int) {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; count+8 <= len(text); count += 8 {
		// Each subtraction sets the high bit of a byte that is too small. A borrow affects only later bytes.
		word := binary.LittleEndian.Uint64(text[count:])
		matches := word | (word - ' '*lowBits) | ((word ^ '"'*lowBits) - lowBits) | ((word ^ '\\'*lowBits) - lowBits)
		if matches&highBits != 0 {
			return count + bits.TrailingZeros64(matches&highBits)/8
		}
	}
	for count < len(text) && text[count] >= ' ' && text[count] < 0x80 && text[count] != '"' && text[count] != '\\' {
		count++
	}
	return count
}

func (s *lineScanner) scanBase64() (decoded []byte, isValid bool) {
	text, isValid := s.scanString()
	if !isValid {
		return nil, false
	}
	return s.takeAppended(base64.StdEncoding.AppendDecode(s.buffer, text))
}

func (s *lineScanner) scanVersion() (version uint64, isValid bool) {
	s.skipSpace()
	end := 0
	for end < len(s.unread) && '0' <= s.unread[end] && s.unread[end] <= '9' {
		end++
	}
	digits := s.unread[:end]
	s.unread = s.unread[end:]
	version, err := strconv.ParseUint(string(digits), 10, 64)
	return version, err == nil && version <= maxScannedVersion && (digits[0] != '0' || len(digits) == 1)
}

func (s *lineScanner) scanExpiry() (micros int64, isValid bool) {
	var expiry Time
	if text, isValid := s.scanString(); !isValid || expiry.UnmarshalText(text) != nil {
		return 0, false
	}
	micros, err := pb.ConvertExpiry(time.Time(expiry).Truncate(time.Microsecond))
	return micros, err == nil && micros != 0
}

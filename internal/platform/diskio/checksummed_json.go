package diskio

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
)

// EncodeChecksummedJSON returns a CRC-32 followed by the JSON of value, which must be marshalable.
func EncodeChecksummedJSON(value any) []byte {
	body, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
}

// DecodeChecksummedJSON decodes the result of EncodeChecksummedJSON into value.
func DecodeChecksummedJSON(encoded []byte, value any) error {
	if len(encoded) < crc32.Size || binary.BigEndian.Uint32(encoded) != crc32.ChecksumIEEE(encoded[crc32.Size:]) {
		return errors.New("wrong checksum")
	}
	return json.Unmarshal(encoded[crc32.Size:], value)
}

package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func appendBytesField(message []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), content)
}

func TestTruncatedPackedVarintIsMalformed(t *testing.T) {
	for lastByte, expected := range map[byte]error{0x00: nil, 0x80: errTruncatedVarint} {
		load := appendBytesField(appendBytesField(nil, loadVersionsField, []byte{lastByte}), 15, make([]byte, 16))
		_, err := SummarizeRequest(appendBytesField(nil, requestLoadField, load))
		require.Equal(t, expected, err)
		require.Equal(t, expected, DecodeLoad(&pb.LoadRequest{}, load))
	}
}

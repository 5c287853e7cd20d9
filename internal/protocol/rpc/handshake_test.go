package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func FuzzHandshake(f *testing.F) {
	f.Add(append(append([]byte(magic), byte(ProtocolKV)), encodeFrames(f, &peerpb.Hello{WireVersion: wireVersion})...))
	f.Fuzz(func(t *testing.T, data []byte) {
		protocol, connection, err := ReadPreface(&memoryConn{input: bytes.NewReader(data)})
		if err != nil || protocol == ProtocolGRPC {
			return
		}
		isChecked := false
		_, hello, err := AcceptFrames(connection, protocol, func(*peerpb.Hello) (Welcome, error) {
			isChecked = true
			return Welcome{}, nil
		})
		require.True(t, err != nil || isChecked && hello.WireVersion == wireVersion)
	})
}

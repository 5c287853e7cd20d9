package rpc

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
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

func TestBothEndsLearnTheRelease(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	hellos := make(chan *peerpb.Hello, 1)
	go func() {
		defer close(hellos)
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			protocol, connection, _ := ReadPreface(accepted)
			_, hello, _ := AcceptFrames(connection, protocol, func(*peerpb.Hello) (Welcome, error) { return Welcome{}, nil })
			hellos <- hello
		}
	}()
	conn, err := DialKV(t.Context(), listener.Addr().String(), nil, "")
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, ids.CurrentRelease, conn.ReachedRelease)
	require.EqualValues(t, ids.CurrentRelease, (<-hellos).GetRelease())

	require.Equal(t, ids.CurrentRelease, DecodeRelease(Identity{}.EncodeMetadata()))
	require.Zero(t, DecodeRelease(nil))
}

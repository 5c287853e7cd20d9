package rpc

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLookUpThatOutlastsOneDialServesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookUpDuration, dialTimeout = 5 * time.Second, 3 * time.Second
		answers := make(chan string, 3)
		resolver := &hostResolver{lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
			time.Sleep(lookUpDuration)
			return []string{<-answers}, ctx.Err()
		}}
		resolveHost := func(answer string) []string {
			answers <- answer
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			addresses, _ := resolver.resolveHost(ctx, "kv1")
			time.Sleep(lookUpDuration)
			return addresses
		}
		require.Empty(t, resolveHost("127.0.0.1"))
		require.Equal(t, []string{"127.0.0.1"}, resolveHost("127.0.0.2"))
		require.Equal(t, []string{"127.0.0.2"}, resolveHost("127.0.0.2"))
	})
}

func TestSilentAddressDelaysDialOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, ipAddress string) (net.Conn, error) {
			switch ipAddress {
			case "silent":
				<-ctx.Done()
				return nil, ctx.Err()
			case "refusing":
				return nil, io.EOF
			}
			connection, _ := net.Pipe()
			return connection, nil
		}
		start := time.Now()
		connection, err := dialAny(t.Context(), []string{"silent", "refusing", "listening"}, dial)
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		require.Equal(t, nextAddressDelay, time.Since(start))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = dialAny(ctx, []string{"silent", "refusing"}, dial)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

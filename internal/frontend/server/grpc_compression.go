package server

import (
	"bytes"
	"compress/zlib"
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // registers the encoding "gzip"
	"google.golang.org/grpc/status"
)

func init() { encoding.RegisterCompressor(deflateCompressor{}) }

// deflateCompressor is the encoding that gRPC's other implementations offer beside gzip.
type deflateCompressor struct{}

func (deflateCompressor) Name() string { return "deflate" }

func (deflateCompressor) Compress(output io.Writer) (io.WriteCloser, error) {
	return zlib.NewWriter(output), nil
}

func (deflateCompressor) Decompress(input io.Reader) (io.Reader, error) { return zlib.NewReader(input) }

// disableResponseCompression must precede the call's header. By default gRPC answers in
// the request's encoding, into buffers that chargeUntilSent cannot follow.
func disableResponseCompression(ctx context.Context) {
	if stream, ok := grpc.ServerTransportStreamFromContext(ctx).(transportStream); ok && stream.RecvCompress() != "" {
		_ = grpc.SetSendCompressor(ctx, encoding.Identity) // Fails only once the call has ended.
	}
}

// decompress returns errNoRoom instead of waiting, because it holds compressed already.
// It reads that twice, so that the result is charged before it is allocated.
func (r *messageReceiver) decompress(compressed []byte, chargeBytes func(byteCount int) bool) ([]byte, error) {
	compressor := encoding.GetCompressor(r.getStream().RecvCompress())
	if compressor == nil {
		return nil, status.Error(codes.InvalidArgument, "the message is compressed, but the call has no grpc-encoding")
	}
	copyMessage := func(output io.Writer) (int64, error) {
		input, err := compressor.Decompress(bytes.NewReader(compressed))
		if err != nil {
			return 0, err
		}
		return io.Copy(output, io.LimitReader(input, int64(r.maxBytes)+1))
	}
	size, err := copyMessage(io.Discard)
	switch {
	case err != nil:
		return nil, convertMalformed(err)
	case size > int64(r.maxBytes):
		return nil, status.Errorf(codes.InvalidArgument, "message exceeds the limit of %d bytes once decompressed", r.maxBytes)
	case !chargeBytes(len(compressed) + int(size)):
		return nil, errNoRoom
	}
	message := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	_, err = copyMessage(message)
	return message.Bytes(), convertMalformed(err)
}

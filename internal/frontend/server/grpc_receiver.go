package server

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

var errNoRoom = status.Error(codes.ResourceExhausted, admission.FullFailure.Message)

// transportStream is the part of gRPC's transport stream on which its RecvMsg is built. RecvMsg
// lets the client send a whole message before its caller learns the size, so nothing could be charged first.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	// Read extends the stream's flow-control window to byteCount.
	Read(byteCount int) (mem.BufferSlice, error)
	// RecvCompress returns the call's grpc-encoding.
	RecvCompress() string
}

// messageReceiver reads the messages of one gRPC call. A message is charged whole before its body
// is requested, and the socket is always read, so no message waits for memory once it holds some.
type messageReceiver struct {
	ctx      context.Context
	caller   *connection
	maxBytes int
	// isCompressed is from the header of the current message.
	isCompressed bool

	// mutex is for the reader of a KV stream, which can outlast the call.
	mutex sync.Mutex
	// account holds chargedBytes for the current message.
	account      *budget.Account
	chargedBytes int
	isClosed     bool
}

// setCharge replaces the current charge, and reports whether account has room for byteCount.
// It adds overheadBytes without a check, so that an account's allowance admits one small call.
func (r *messageReceiver) setCharge(account *budget.Account, byteCount, overheadBytes int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseLocked()
	if r.isClosed || !account.TryAdd(byteCount) {
		return false
	}
	account.Add(overheadBytes)
	r.account, r.chargedBytes = account, byteCount+overheadBytes
	return true
}

func (r *messageReceiver) releaseLocked() {
	if r.account != nil {
		r.account.Add(-r.chargedBytes)
		r.account = nil
	}
}

func (r *messageReceiver) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseLocked()
	r.isClosed = true
}

func (r *messageReceiver) getStream() transportStream {
	return grpc.ServerTransportStreamFromContext(r.ctx).(transportStream)
}

// readSize returns io.EOF after the last message.
func (r *messageReceiver) readSize() (int, error) {
	var header [5]byte
	if err := r.getStream().ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	size := int(binary.BigEndian.Uint32(header[1:]))
	if r.isCompressed = header[0] != 0; size > r.maxBytes {
		return 0, status.Errorf(codes.InvalidArgument, "message is %d bytes; the limit is %d", size, r.maxBytes)
	}
	return size, nil
}

// readBody calls chargeBytes to replace the charge of size, if the message needs more.
func (r *messageReceiver) readBody(size int, chargeBytes func(byteCount int) bool) ([]byte, error) {
	buffers, err := r.getStream().Read(size)
	if err != nil {
		return nil, convertTruncation(err)
	}
	defer buffers.Free()
	r.caller.recordRequest(time.Now())
	if r.isCompressed {
		return r.decompress(buffers.Materialize(), chargeBytes)
	}
	return buffers.Materialize(), nil
}

func convertTruncation(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return status.Error(codes.InvalidArgument, "the call ended before its message was complete")
	}
	return err
}

// receiveSingle reads the message of a call that has only one. It returns errNoRoom instead of waiting,
// because each waiting call would hold its flow-control window.
func (r *messageReceiver) receiveSingle(message any) error {
	receiving, headerBytes := r.caller.receiving.Account, measureHeaders(r.ctx)
	if !r.setCharge(receiving, headerBytes, unaryCallBytes) {
		return errNoRoom
	}
	size, err := r.readSize()
	if err != nil {
		return convertTruncation(err)
	}
	chargeBytes := func(byteCount int) bool { return r.setCharge(receiving, headerBytes+byteCount, unaryCallBytes) }
	if !chargeBytes(size) {
		return errNoRoom
	}
	data, err := r.readBody(size, chargeBytes)
	if err != nil {
		return err
	}
	if _, err := r.readSize(); err == nil {
		return status.Error(codes.InvalidArgument, "the method takes one message, but the call has several")
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	decodedSize, err := rpc.MeasureMessage(data)
	if err != nil {
		return convertMalformed(err)
	}
	if err := decodedSize.Validate(); err != nil {
		return convertInvalid(err)
	}
	if !r.setCharge(r.caller.executing, headerBytes+len(data)+decodedSize.GetBytes(), unaryCallBytes) {
		return errNoRoom
	}
	return decodeMessage(data, message)
}

// receiveNext reads the next message of a stream. It releases the previous one, and then waits for room.
func (r *messageReceiver) receiveNext(message any) error {
	receiving := r.caller.receiving.Account
	r.setCharge(receiving, 0, 0)
	size, err := r.readSize()
	if err != nil {
		return err
	}
	chargeBytes := func(byteCount int) bool { return r.setCharge(receiving, byteCount, 0) }
	for !chargeBytes(size) {
		select {
		case <-r.ctx.Done():
			return status.FromContextError(r.ctx.Err()).Err()
		case <-time.After(roomPollInterval):
		}
	}
	data, err := r.readBody(size, chargeBytes)
	if err != nil {
		return err
	}
	return decodeMessage(data, message)
}

func decodeMessage(data []byte, message any) error {
	if generated, ok := message.(rpc.Message); ok {
		return convertMalformed(generated.UnmarshalVTUnsafe(data))
	}
	return convertMalformed(proto.Unmarshal(data, message.(proto.Message)))
}

func convertMalformed(err error) error {
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "malformed message: %v", err)
	}
	return nil
}

// measureHeaders returns the memory of the call's request headers.
func measureHeaders(ctx context.Context) (byteCount int) {
	const fieldOverheadBytes = 64
	headers, _ := metadata.FromIncomingContext(ctx)
	for name, values := range headers {
		for _, value := range values {
			byteCount += fieldOverheadBytes + len(name) + len(value)
		}
	}
	return byteCount
}

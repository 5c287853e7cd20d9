package rpc

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// Message is a protobuf message with the methods that vtprotobuf generates.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	// UnmarshalVTUnsafe leaves byte and string fields aliasing data.
	UnmarshalVTUnsafe(data []byte) error
}

// TrackedMessage reports when gRPC no longer holds its encoding. It must be larger than 1 KiB,
// below which gRPC reports nothing. OnReleased may not run if the connection closes.
type TrackedMessage struct {
	Message
	// Buffer takes the encoding, and has its size.
	Buffer []byte
	// Context is that of the call.
	Context    context.Context
	OnReleased func()
}

// trackedBuffer releases an encoding that gRPC drops without freeing, which it does if the stream was reset
// just before the encoding was queued. A reset cancels the call's context first. The first Free follows the
// queueing, and precedes the cancellation at the call's normal end, after which the encoding may still be queued.
type trackedBuffer struct {
	mem.Buffer
	// ctx is nil after the first Free, so that a queued buffer does not retain the call's headers.
	ctx     atomic.Pointer[context.Context]
	release func()
}

// newTrackedBuffer returns a buffer that does not keep message alive.
func newTrackedBuffer(message *TrackedMessage) *trackedBuffer {
	release := sync.OnceFunc(message.OnReleased)
	buffer := &trackedBuffer{Buffer: mem.NewBuffer(new(message.Buffer), &TrackedMessage{OnReleased: release}), release: release}
	buffer.ctx.Store(new(message.Context))
	return buffer
}

func (b *trackedBuffer) Free() {
	if ctx := b.ctx.Swap(nil); ctx != nil && (*ctx).Err() != nil {
		b.release()
	}
	b.Buffer.Free()
}

// Get implements mem.BufferPool.
func (*TrackedMessage) Get(length int) *[]byte { return new(make([]byte, length)) }

// Put implements mem.BufferPool.
func (m *TrackedMessage) Put(*[]byte) { m.OnReleased() }

// codec is gRPC's "proto" codec without reflection. Messages that lack the
// generated methods, such as the reflection service's, use the standard codec.
type codec struct{}

func (codec) Name() string { return proto.Name }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	message, ok := value.(Message)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Marshal(value)
	}
	size := message.SizeVT()
	var buffer mem.Buffer
	if tracked, ok := message.(*TrackedMessage); ok {
		buffer = newTrackedBuffer(tracked)
	} else if mem.IsBelowBufferPoolingThreshold(size) {
		buffer = make(mem.SliceBuffer, size)
	} else {
		buffer = mem.NewBuffer(mem.DefaultBufferPool().Get(size), mem.DefaultBufferPool())
	}
	_, err := message.MarshalToSizedBufferVT(buffer.ReadOnlyData())
	return mem.BufferSlice{buffer}, err
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(Message)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, value)
	}
	// Materialize copies, so message does not alias gRPC's pooled buffers.
	return message.UnmarshalVTUnsafe(data.Materialize())
}

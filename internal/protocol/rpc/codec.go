package rpc

import (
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
	OnReleased func()
}

// Get implements mem.BufferPool. The default pool would round 33 KiB up to 1 MiB.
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
		// The buffer must not keep the message itself alive.
		buffer = mem.NewBuffer(tracked.Get(size), &TrackedMessage{OnReleased: tracked.OnReleased})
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

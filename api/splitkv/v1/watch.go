package splitkvv1

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// WatchEventsField is the field number of WatchResponse.Events.
const WatchEventsField = 1

// A watch of WatchMany pauses once it has reached one of these limits.
const (
	MaxUnacknowledgedWatchResponses = 512
	MaxUnacknowledgedWatchBytes     = 4 << 20
)

// AppendToResponse adds the event to an encoded WatchResponse.
func (e *WatchEvent) AppendToResponse(encoded []byte) []byte {
	size := e.SizeVT()
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, WatchEventsField, protowire.BytesType), uint64(size))
	encoded = slices.Grow(encoded, size)[:len(encoded)+size]
	_, _ = e.MarshalToSizedBufferVT(encoded) // cannot fail, and fills the end
	return encoded
}

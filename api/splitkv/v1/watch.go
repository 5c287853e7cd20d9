package splitkvv1

// A watch of WatchMany pauses once it has reached one of these limits.
const (
	MaxUnacknowledgedWatchResponses = 128
	MaxUnacknowledgedWatchBytes     = 4 << 20
)

// Package peerpb has the messages between nodes.
package peerpb

// IsStart reports whether the query asks for the present index, not for changes.
func (x *WatchQuery) IsStart() bool {
	return x.Kind == WatchQuery_KIND_START || x.Kind == WatchQuery_KIND_START_WITH_RECORDS
}

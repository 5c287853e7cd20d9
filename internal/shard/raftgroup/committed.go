package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/finchline/splitkv/internal/base/ids"
)

const fillerBytes = 64 << 10

// filler stands for released entries in a response, of which Raft reads only their total size and the last index.
var filler = &raftpb.Entry{Data: make([]byte, fillerBytes)}

// Committed is a run of entries to apply. Unless it is empty, NotifyApplied must follow.
type Committed struct {
	First, Last ids.Index
	// Entries is nil after ReleaseEntries.
	Entries       []*raftpb.Entry
	responses     []*raftpb.Message
	releasedBytes int
}

func newCommitted(message *raftpb.Message) Committed {
	entries := message.Entries
	return Committed{
		First: ids.Index(entries[0].GetIndex()), Last: ids.Index(entries[len(entries)-1].GetIndex()), Entries: entries, responses: message.Responses,
	}
}

// ReleaseEntries drops all references to the entries, which the caller must read from the log again.
func (c *Committed) ReleaseEntries() {
	for _, entry := range c.Entries {
		c.releasedBytes += proto.Size(entry)
	}
	c.Entries = nil
	for _, response := range c.responses {
		response.Entries = nil
	}
}

// TryExtend adds next to c, if both are released and small, and next follows c. NotifyApplied must then follow only for c.
// A backlog of many small runs would otherwise take more memory than their entries.
func (c *Committed) TryExtend(next Committed) bool {
	if c.Entries != nil || next.Entries != nil || next.First != c.Last+1 || c.releasedBytes+next.releasedBytes > MaxMessageBytes {
		return false
	}
	c.Last, c.releasedBytes = next.Last, c.releasedBytes+next.releasedBytes
	return true
}

// restoreResponses overstates the released size by a few bytes. Understating it would lower MaxApplyingBytes for good.
func (c *Committed) restoreResponses() []*raftpb.Message {
	if c.releasedBytes > 0 {
		last := &raftpb.Entry{Index: new(uint64(c.Last)), Data: filler.Data[:c.releasedBytes%fillerBytes]}
		for _, response := range c.responses {
			response.Entries = append(slices.Repeat([]*raftpb.Entry{filler}, c.releasedBytes/fillerBytes), last)
		}
	}
	return c.responses
}

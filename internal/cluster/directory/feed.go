package directory

import (
	"slices"
	"sort"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// minCompactionLength keeps a small feed from compacting on every append.
const minCompactionLength = 64

// feed is one node's copy of the directory's durable records, in revision
// order. It holds every record whose last change is at or below revision. It
// may also hold replaced versions, which a later entry overrides.
type feed struct {
	entries  []*directorypb.Entry
	revision uint64
	// compactedLength is len(entries) after the last compaction.
	compactedLength int
}

// append adds the new entries of page and returns them. It ignores a page that would leave a gap.
func (f *feed) append(page *directorypb.Page) []*directorypb.Entry {
	if page.GetAfter() > f.revision || page.GetThrough() <= f.revision {
		return nil
	}
	added := page.Entries[findRevision(page.Entries, f.revision):]
	f.entries, f.revision = append(f.entries, added...), page.Through
	if f.compactedLength == 0 {
		f.compactedLength = len(f.entries)
	}
	return added
}

// getPage returns the entries that follow revision after, up to about
// maxBytes, or nil if there is no later revision.
func (f *feed) getPage(after uint64, maxBytes int) *directorypb.Page {
	if after >= f.revision {
		return nil
	}
	page := &directorypb.Page{After: after, Through: f.revision, Entries: f.entries[findRevision(f.entries, after):]}
	for index, entry := range page.Entries {
		if maxBytes < 0 {
			page.Entries, page.Through, page.More = page.Entries[:index], page.Entries[index-1].Revision, true
			break
		}
		maxBytes -= entry.SizeVT()
	}
	return page
}

// compactIfDue drops replaced entries, and those of shards that routes shows to
// have split, once the feed has grown by half. Pages already returned stay valid.
func (f *feed) compactIfDue(routes *routing.Table) {
	if len(f.entries) < minCompactionLength+f.compactedLength*3/2 {
		return
	}
	var kept []*directorypb.Entry
	isSeen := make(map[recordID]bool, f.compactedLength)
	for _, entry := range slices.Backward(f.entries) {
		id := getRecordID(entry)
		if !isSeen[id] && (id.kind != routeRecord || routes.Get(ids.ShardID(id.number)) != nil) {
			kept = append(kept, entry)
		}
		isSeen[id] = true
	}
	slices.Reverse(kept)
	f.entries, f.compactedLength = kept, len(kept)
}

// findRevision returns the index of the first entry above revision.
func findRevision(entries []*directorypb.Entry, revision uint64) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Revision > revision })
}

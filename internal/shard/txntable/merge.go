package txntable

import "github.com/finchline/splitkv/internal/base/keys"

// Merge returns the table of a merge's child. left has the keys before boundary, and right the others. It only reads them.
func Merge(left, right *Table, boundary []byte) *Table {
	leftRange, rightRange := keys.Range{}.Split(boundary)
	merged := &Table{}
	var links []link
	for _, parent := range []struct {
		*Table
		keys.Range
	}{{left, leftRange}, {right, rightRange}} {
		for _, change := range parent.listChanges(parent.Range) {
			if change.Link == nil && change.PendingLinks == nil {
				merged.ApplyChange(change)
			}
		}
		if parent.Table != nil { // Links may reach beyond their shard, and so overlap the other's.
			links = appendLinks(links, parent.ListLinks(parent.Range))
		}
	}
	merged.links = joinLinks(links, maxLinkCount)
	return merged
}

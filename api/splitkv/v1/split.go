package splitkvv1

import (
	"errors"
	fmt "fmt"
	math "math"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// MaxSplitChildren is the most children of one split.
	MaxSplitChildren = 64
	// MaxSplitKeyBytes bounds the total size of one split's keys. Each child reports them in its status.
	MaxSplitKeyBytes = 16 << 10
)

// GetMaxSplitChildren returns the most children of a split that begins at the given cluster version.
func GetMaxSplitChildren(version ids.ClusterVersion) int {
	if !version.Allows(ids.FeatureMultiwaySplits) {
		return 2
	}
	return MaxSplitChildren
}

// ListChildIDs returns the IDs of the children in key order, or nil if s is nil.
func (s *Split) ListChildIDs() (childIDs []ids.ShardID) {
	if s.IsMerge() {
		return []ids.ShardID{ids.ShardID(s.LeftId)}
	}
	if s != nil && len(s.Children) == 0 {
		return []ids.ShardID{ids.ShardID(s.LeftId), ids.ShardID(s.RightId)}
	}
	for _, child := range s.GetChildren() {
		childIDs = append(childIDs, ids.ShardID(child.Id))
	}
	return childIDs
}

// IsMerge accepts a nil record.
func (s *Split) IsMerge() bool { return len(s.GetParents()) == 2 }

// GetNoun returns "split" or "merge".
func (s *Split) GetNoun() string {
	if s.IsMerge() {
		return "merge"
	}
	return "split"
}

// HasParent reports whether the children of s replace shard id.
func (s *Split) HasParent(id ids.ShardID) bool {
	return s.GetParentId() == uint64(id) || s.HasRightParent(id)
}

// HasRightParent reports whether s is a merge whose outcome shard id follows, and does not decide.
func (s *Split) HasRightParent(id ids.ShardID) bool {
	return s.IsMerge() && s.Parents[1].Id == uint64(id)
}

// ListKeys returns the first key of each child but the first.
func (s *Split) ListKeys() (splitKeys [][]byte) {
	if s.IsMerge() {
		return nil
	}
	if len(s.Children) == 0 {
		return [][]byte{s.Key}
	}
	for _, child := range s.Children[1:] {
		splitKeys = append(splitKeys, child.Start)
	}
	return splitKeys
}

// ListKeys returns the keys that the request gives, if any.
func (r *SplitShardRequest) ListKeys() [][]byte {
	if len(r.Key) > 0 {
		return [][]byte{r.Key}
	}
	return r.Keys
}

// SetKeys puts a single key in the field that every release knows, and several in Keys.
func (r *SplitShardRequest) SetKeys(splitKeys [][]byte) {
	if r.Key, r.Keys = nil, splitKeys; len(splitKeys) == 1 && len(splitKeys[0]) > 0 {
		r.Key, r.Keys = splitKeys[0], nil
	}
}

// CountChildren returns the most children that the request may yield.
func (r *SplitShardRequest) CountChildren() int { return max(2, len(r.Keys)+1, int(r.PartCount)) }

// Validate returns why no shard could split as r asks.
func (r *SplitShardRequest) Validate() error {
	switch {
	case len(r.Key) > 0 && len(r.Keys) > 0 || len(r.ListKeys()) > 0 && r.PartCount != 0:
		return errors.New("at most one of key, keys and part_count may be set")
	case r.PartCount == 1:
		return fmt.Errorf("part_count is 1; expected 2 to %d", MaxSplitChildren)
	case r.CountChildren() > MaxSplitChildren:
		return fmt.Errorf("a split into %d children exceeds the limit of %d", r.CountChildren(), MaxSplitChildren)
	case r.CopyBytesPerSecond > math.MaxInt64:
		return fmt.Errorf("copy_bytes_per_second is %d; the limit is %d", r.CopyBytesPerSecond, int64(math.MaxInt64))
	case Cut_name[int32(r.Cut)] == "":
		return fmt.Errorf("cut is %d; expected CUT_LINK or CUT_COPY", r.Cut)
	}
	return nil
}

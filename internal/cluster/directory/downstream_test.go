package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

func TestPageIsRepeatedOnlyAfterTimeout(t *testing.T) {
	f := &feed{entries: []*directorypb.Entry{{Revision: 1}, {Revision: 2}}, revision: 2}
	var s subscriber
	requestPage := func(revision uint64, now time.Duration) *directorypb.Page {
		s.recordRevision(revision, now)
		return s.takePage(f)
	}
	require.Len(t, requestPage(1, 0).GetEntries(), 1)
	require.Nil(t, requestPage(1, pageTimeout/2))
	require.Len(t, requestPage(1, pageTimeout).GetEntries(), 1)
	require.Nil(t, requestPage(2, pageTimeout))
	require.Len(t, requestPage(0, pageTimeout).GetEntries(), 2, "the node restarted with an older copy")
}

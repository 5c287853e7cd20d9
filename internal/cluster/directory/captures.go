package directory

import (
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/reportpath"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// RelayCapture sends message to the leader and on to its receiver, so that a backup's
// coordinator dials no node. It returns false if the caller must send it directly:
// that contacts no more nodes than a relay may, or the leader is out of reach.
func (s *Service) RelayCapture(to ids.NodeID, message *peerpb.CaptureMessage) bool {
	if s.cache.addresses.countNodes() <= reportpath.GroupSpan || s.isCutOff.Load() {
		return false
	}
	s.post(func() {
		s.routeMessage(&directorypb.Message{Capture: &directorypb.Capture{NodeId: uint64(to), Message: message}})
	})
	return true
}

package directory

import (
	"cmp"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

// GetArchive returns the newest setting that this node knows, or nil if no archive has run.
func (s *Service) GetArchive() *pb.ArchiveConfig { return s.cache.settings.Load().GetArchive() }

// SetArchive starts, changes or stops the archive. now is the cluster's time.
func (s *Service) SetArchive(request *pb.SetArchiveRequest, now ids.Timestamp, done func(*pb.SetArchiveResponse, error)) {
	config := cmp.Or(request.Archive.CloneVT(), &pb.ArchiveConfig{})
	config.Id = uint64(now)
	call := &directorypb.Call{Request: &directorypb.Call_SetArchive{SetArchive: &pb.SetArchiveRequest{Archive: config}}}
	s.call(call, callTimeout, func(_ *directorypb.Answer, err error) { done(&pb.SetArchiveResponse{}, err) })
}

func (l *leader) setArchive(requested *pb.ArchiveConfig) *directorypb.Answer {
	current, settings := l.settings.Archive, l.settings.CloneVT()
	if err := requested.CheckChange(current, ids.DecodeClusterVersion(settings.Version)); err != nil {
		return newRefusal(status.Code(err), "%s", status.Convert(err).Message())
	}
	// A stop keeps the periods, as the defaults of the next start.
	settings.Archive = &pb.ArchiveConfig{
		Id: current.GetId(), Location: requested.GetLocation(),
		RetentionSeconds:    cmp.Or(requested.GetRetentionSeconds(), current.GetRetentionSeconds()),
		BaseIntervalSeconds: cmp.Or(requested.GetBaseIntervalSeconds(), current.GetBaseIntervalSeconds()),
	}
	if requested.GetLocation() != current.GetLocation() {
		settings.Archive.Id = max(requested.GetId(), current.GetId()+1)
	}
	l.setSettings(settings)
	return &directorypb.Answer{}
}

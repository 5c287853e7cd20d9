package directory

import (
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

// SetReplicas changes the replication policy. Placement then adds or removes voters.
func (s *Service) SetReplicas(request *pb.SetReplicasRequest, done func(*pb.SetReplicasResponse, error)) {
	call := &directorypb.Call{Request: &directorypb.Call_SetReplicas{SetReplicas: request}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) {
		done(&pb.SetReplicasResponse{Policy: answer.GetReplication()}, err)
	})
}

func (l *leader) setReplicas(request *pb.SetReplicasRequest) *directorypb.Answer {
	settings, activeCount := l.settings.CloneVT(), 0
	for _, m := range l.registry.members {
		if m.State == pb.Node_STATE_ACTIVE {
			activeCount++
		}
	}
	err := pb.CheckReplicaCount(request.GetReplicaCount(), activeCount, ids.DecodeClusterVersion(settings.Version))
	if err == nil {
		settings.Replication, err = settings.Replication.ApplyChange(request)
	}
	if err != nil {
		return newRefusal(status.Code(err), "%s", status.Convert(err).Message())
	}
	if settings.Replication.SizeVT() == 0 {
		settings.Replication = nil // The default is also allowed while nodes do not know the field.
	}
	l.setSettings(settings)
	return &directorypb.Answer{Replication: settings.Replication}
}

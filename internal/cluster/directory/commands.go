package directory

import (
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// execute sends the command of action to the node that last claimed to lead its shard.
func (l *leader) execute(action placement.Action) {
	s, record, command := l.service, l.shards.records.get(action.Shard), action.Command()
	logger := s.options.Logger.With("action", action.Kind, "shard", action.Shard,
		"from_node", action.From, "to_node", action.To, "reason", action.Reason)
	logger.Info("placement action started")
	// The shard may change while a relay holds the command.
	if move := command.GetMove(); move != nil && !move.Cancel {
		move.Generation = record.status.Route.Shard.Generation
	}
	call, recordResult := &directorypb.Call{Request: &directorypb.Call_Command{Command: command}}, l.events.beginAction(action)
	s.caller.add(call, callTimeout, func(_ *directorypb.Answer, err error) {
		refusal := status.Convert(err).Message()
		if recordResult(refusal); err != nil {
			logger.Info("placement action failed", "error", refusal)
			l.controller.Fail(s.getElapsed(), action)
		}
	})
	s.routeMessage(&directorypb.Message{ToNodeId: uint64(record.reporterID), Call: call})
}

func (s *Service) executeCommand(call *directorypb.Call) {
	s.options.Host.ExecuteCommand(call.GetCommand(), func(result *peerpb.CommandResult) {
		s.post(func() {
			s.routeMessage(&directorypb.Message{Answer: &directorypb.Answer{Id: call.Id, Code: result.Code, Message: result.Message}})
		})
	})
}

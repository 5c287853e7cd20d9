package directory

import (
	"cmp"
	"slices"
	"strings"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
)

const (
	maxEventCount = 8192
	// maxEventTextLength and maxEventListBytes keep a listing within the payload limit of Host.Send.
	maxEventTextLength = 256
	maxEventListBytes  = 3 << 20
	// An event that repeats one of the last repetitionWindow is dropped, if its command is one that is retried.
	repetitionWindow = 256
)

const (
	placementActor = "placement"
	// shardActor made a change that placement did not ask for.
	shardActor     = "shard"
	runningOutcome = "running"
	doneOutcome    = "done"
)

// RecordEvent adds an operator's action to the events, unless the system shard is down.
func (s *Service) RecordEvent(event *pb.Event) {
	s.call(&directorypb.Call{Request: &directorypb.Call_RecordEvent{RecordEvent: event}}, callTimeout, func(*directorypb.Answer, error) {})
}

// ListEvents returns the newest events that request selects, oldest first.
func (s *Service) ListEvents(request *pb.ListEventsRequest, done func(*pb.ListEventsResponse, error)) {
	call := &directorypb.Call{Request: &directorypb.Call_ListEvents{ListEvents: request}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) {
		done(&pb.ListEventsResponse{Events: answer.GetEvents()}, err)
	})
}

// eventLog is the leader's list of what was done to the cluster, by whom and why.
type eventLog struct {
	store *store
	// events ascend by ID.
	events []*pb.Event
	// running holds placement's actions whose outcomes no report has shown yet.
	running map[ids.ShardID][]*runningAction
}

type runningAction struct {
	placement.Action
	// event has no ID until the shard's leader has accepted the action.
	event *pb.Event
}

func (e *eventLog) load(stored []*pb.Event) {
	for _, event := range stored {
		if event.Outcome == runningOutcome {
			event.Outcome = "unknown: the system shard changed its leader"
		}
	}
	e.events = stored
}

// setOutcome adds event, if it is new.
func (e *eventLog) setOutcome(event *pb.Event, outcome string) {
	service := e.store.service
	now := int64(service.options.Runtime.Now())
	if event.Outcome, event.BeginTimeMicros = outcome, cmp.Or(event.BeginTimeMicros, now); outcome != runningOutcome {
		event.EndTimeMicros = now
	}
	for _, text := range []*string{&event.Actor, &event.Action, &event.Reason, &event.Outcome} {
		*text = truncateText(*text)
	}
	isDurable := service.GetClusterVersion().Allows(ids.FeatureStoredEvents)
	if event.Id == 0 {
		if event.Id = 1; len(e.events) > 0 {
			event.Id = e.events[len(e.events)-1].Id + 1
		}
		for e.events = append(e.events, event); len(e.events) > maxEventCount; e.events = e.events[1:] {
			e.store.delete(recordID{eventRecord, e.events[0].Id})
		}
	}
	if isDurable && event.Id >= e.events[0].Id {
		e.store.enqueue(write{mutation: newPut(recordID{eventRecord, event.Id}, event)})
	}
}

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxEventTextLength)], "")
}

// addUnlessRepeated suits the outcome of a command that is retried.
func (e *eventLog) addUnlessRepeated(event *pb.Event, outcome string) {
	if !slices.ContainsFunc(e.events[max(len(e.events)-repetitionWindow, 0):], func(earlier *pb.Event) bool {
		return earlier.ShardId == event.ShardId && earlier.Actor == event.Actor && earlier.Action == event.Action &&
			earlier.Outcome != doneOutcome
	}) {
		e.setOutcome(event, outcome)
	}
}

// beginAction returns the function that takes the refusal of the shard's leader, or "".
func (e *eventLog) beginAction(action placement.Action) (recordResult func(refusal string)) {
	started := &runningAction{action, &pb.Event{
		BeginTimeMicros: int64(e.store.service.options.Runtime.Now()), Actor: placementActor, ShardId: uint64(action.Shard),
		Action: action.Describe(), Reason: string(action.Reason),
	}}
	for _, previous := range slices.Clone(e.running[action.Shard]) {
		if previous.To != 0 && slices.Contains(action.ConcurrentTargets[:], previous.To) {
			continue
		}
		if e.removeAction(previous); previous.event.Id != 0 {
			e.setOutcome(previous.event, "superseded")
		}
	}
	e.running[action.Shard] = append(e.running[action.Shard], started)
	return func(refusal string) {
		switch {
		case !slices.Contains(e.running[action.Shard], started): // A report has overtaken the result.
		case refusal == "":
			e.setOutcome(started.event, runningOutcome)
		default:
			e.removeAction(started)
			e.addUnlessRepeated(started.event, "refused: "+refusal)
		}
	}
}

func (e *eventLog) removeAction(action *runningAction) {
	remaining := slices.DeleteFunc(e.running[action.Shard], func(other *runningAction) bool { return other == action })
	if e.running[action.Shard] = remaining; len(remaining) == 0 {
		delete(e.running, action.Shard)
	}
}

// endAction records a change that a report has shown.
func (e *eventLog) endAction(action placement.Action, outcome string) {
	for _, started := range e.running[action.Shard] {
		switch {
		case started.Kind == action.Kind && started.To == action.To:
			started.event.Action = action.Describe()
		case started.Kind == placement.CancelMove && action.Kind == placement.MoveReplica:
			outcome = doneOutcome
		case action.Kind == placement.TransferLeader && started.From == action.From:
			return // It is a step of the move.
		default:
			continue
		}
		e.removeAction(started)
		e.setOutcome(started.event, outcome)
		return
	}
	e.setOutcome(&pb.Event{Actor: shardActor, ShardId: uint64(action.Shard), Action: action.Describe(), Reason: string(action.Reason)}, outcome)
}

func (e *eventLog) list(request *pb.ListEventsRequest) (selected []*pb.Event) {
	size := 0
	for _, event := range slices.Backward(e.events) {
		if (request.ShardId == 0 || event.ShardId == request.ShardId) && size < maxEventListBytes &&
			(request.Limit == 0 || len(selected) < int(request.Limit)) {
			selected, size = append(selected, event.CloneVT()), size+event.SizeVT()
		}
	}
	slices.Reverse(selected)
	return selected
}

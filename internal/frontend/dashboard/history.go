package dashboard

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"net/url"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

const (
	maxListedEvents = 1000
	// maxMarkedEvents does not count splits and merges, which all have a mark.
	maxMarkedEvents = 200
)

// history is the document that static/history.js plots. Its times are milliseconds of cluster time.
type history struct {
	StartTime int64   `json:"startTime"`
	EndTime   int64   `json:"endTime"`
	Points    []point `json:"points"`
	// Events has the newest first.
	Events []event `json:"events"`
	// CompleteSince is set if earlier points may lack a node's requests.
	CompleteSince int64    `json:"completeSince,omitempty"`
	MissingNodes  []uint64 `json:"missingNodes,omitempty"`
	EventsUnknown bool     `json:"eventsUnknown,omitempty"`
	// EventsOmitted says that a limit has left out older events.
	EventsOmitted bool `json:"eventsOmitted,omitempty"`
}

// point describes the interval that ends at Time. A p99 is in milliseconds, and absent without requests.
type point struct {
	Time int64 `json:"time"`
	// IsPartial says that a node's requests may be missing. A rate is then a lower bound, and absent if that is zero.
	IsPartial        bool     `json:"isPartial,omitempty"`
	WriteRate        *float64 `json:"writeRate,omitempty"`
	ReadRate         *float64 `json:"readRate,omitempty"`
	WriteFailureRate *float64 `json:"writeFailureRate,omitempty"`
	ReadFailureRate  *float64 `json:"readFailureRate,omitempty"`
	WriteP99         float64  `json:"writeP99,omitempty"`
	ReadP99          float64  `json:"readP99,omitempty"`
}

type event struct {
	Time      int64  `json:"time"`
	Text      string `json:"text"`
	IsCutover bool   `json:"isCutover,omitempty"`
}

// parseRange takes a prefix as text, or a start and an end in base64.
func parseRange(query url.Values) (keys.Range, error) {
	if prefix := []byte(query.Get("prefix")); len(prefix) > 0 {
		return keys.Range{Start: prefix, End: keys.PrefixEnd(prefix)}, nil
	}
	start, startErr := base64.StdEncoding.DecodeString(query.Get("start"))
	end, endErr := base64.StdEncoding.DecodeString(query.Get("end"))
	if err := cmp.Or(startErr, endErr); err != nil {
		return keys.Range{}, fmt.Errorf("start and end must be base64: %w", err)
	}
	return keys.Range{Start: start, End: end}, nil
}

func loadHistory(ctx context.Context, source Source, span keys.Range) (*history, error) {
	var (
		group               errgroup.Group
		recorded            *pb.GetLatencyHistoryResponse
		events              *pb.ListEventsResponse
		splits              *pb.ListSplitsResponse
		eventsErr, splitErr error
	)
	group.Go(func() (err error) {
		recorded, err = source.GetLatencyHistory(ctx, &pb.GetLatencyHistoryRequest{Start: span.Start, End: span.End})
		return err
	})
	group.Go(func() error {
		events, eventsErr = source.ListEvents(ctx, &pb.ListEventsRequest{Limit: maxListedEvents})
		return nil
	})
	group.Go(func() error { splits, splitErr = source.ListSplits(ctx, &pb.ListSplitsRequest{}); return nil })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	h := &history{
		EndTime: recorded.TimeMicros / 1000, MissingNodes: recorded.MissingNodeIds,
		EventsUnknown: cmp.Or(eventsErr, splitErr) != nil,
	}
	h.StartTime = h.EndTime - latency.Retention.Milliseconds()
	h.addPoints(recorded)
	selected := selection{span: span, shardIDs: map[uint64]bool{}}
	for _, shardID := range recorded.ShardIds {
		selected.shardIDs[shardID] = true
	}
	selectedSplits := selected.selectSplits(splits.GetSplits())
	h.addEvents(events.GetEvents(), selected)
	h.addSplits(selectedSplits)
	slices.SortStableFunc(h.Events, func(a, b event) int { return cmp.Compare(b.Time, a.Time) })
	return h, nil
}

// selection has the shards whose events belong to the history of span.
type selection struct {
	span     keys.Range
	shardIDs map[uint64]bool
}

func (s selection) hasShard(shardID uint64) bool {
	return shardID == 0 || len(s.span.Start)+len(s.span.End) == 0 || s.shardIDs[shardID]
}

// selectSplits takes splits newest first, and adds the parents of those that it returns.
// Only its former leaders have a parent's history, and they may have restarted.
func (s selection) selectSplits(splits []*pb.Split) (selected []*pb.Split) {
	for _, split := range splits {
		parentIDs := []uint64{split.ParentId}
		for _, parent := range split.Parents {
			parentIDs = append(parentIDs, parent.Id)
		}
		if slices.ContainsFunc(parentIDs, s.hasShard) || slices.ContainsFunc(split.ListKeys(), s.span.Contains) ||
			slices.ContainsFunc(split.ListChildIDs(), func(id ids.ShardID) bool { return s.shardIDs[uint64(id)] }) {
			selected = append(selected, split)
			for _, parentID := range parentIDs {
				s.shardIDs[parentID] = true
			}
		}
	}
	return selected
}

// addPoints omits the open interval, and those before anything is known.
func (h *history) addPoints(recorded *pb.GetLatencyHistoryResponse) {
	byStart, knownSince := map[int64]*pb.LatencyInterval{}, recorded.CompleteSinceMicros
	for _, interval := range recorded.Intervals {
		byStart[interval.StartMicros], knownSince = interval, min(knownSince, interval.StartMicros)
	}
	step, seconds := latency.IntervalDuration.Microseconds(), latency.IntervalDuration.Seconds()
	getP99 := func(counts []uint64) float64 { return 1000 * latency.EstimateQuantile(counts, 0.99).Seconds() }
	for start := max(knownSince, 1000*h.StartTime) / step * step; start+step <= recorded.TimeMicros; start += step {
		writes, reads := byStart[start].GetWriteCounts(), byStart[start].GetReadCounts()
		isPartial := len(recorded.MissingNodeIds) > 0 || start < recorded.CompleteSinceMicros
		getRate := func(count uint64) *float64 {
			if count > 0 || !isPartial {
				return new(float64(count) / seconds)
			}
			return nil
		}
		h.Points = append(h.Points, point{
			Time: (start + step) / 1000, IsPartial: isPartial,
			WriteRate: getRate(latency.SumCounts(writes)), WriteP99: getP99(writes), ReadRate: getRate(latency.SumCounts(reads)), ReadP99: getP99(reads),
			WriteFailureRate: getRate(byStart[start].GetFailedWriteCount()), ReadFailureRate: getRate(byStart[start].GetFailedReadCount()),
		})
	}
	if len(h.Points) > 0 && 1000*h.Points[0].Time < recorded.CompleteSinceMicros {
		h.CompleteSince = recorded.CompleteSinceMicros / 1000
	}
}

// addEvents takes events oldest first, and must precede addSplits.
func (h *history) addEvents(events []*pb.Event, selected selection) {
	for _, logged := range slices.Backward(events) {
		if logged.BeginTimeMicros/1000 < h.StartTime || !selected.hasShard(logged.ShardId) {
			continue
		}
		text := fmt.Sprintf("%s (%s): %s", logged.Action, logged.Actor, logged.Outcome)
		if logged.ShardId != 0 {
			text = fmt.Sprintf("shard %d: %s", logged.ShardId, text)
		}
		if logged.Reason != "" {
			text += "; reason: " + logged.Reason
		}
		h.Events = append(h.Events, event{Time: logged.BeginTimeMicros / 1000, Text: text})
	}
	h.EventsOmitted = len(h.Events) > maxMarkedEvents || len(events) == maxListedEvents && events[0].BeginTimeMicros/1000 >= h.StartTime
	h.Events = h.Events[:min(len(h.Events), maxMarkedEvents)]
}

func (h *history) addSplits(splits []*pb.Split) {
	for _, ended := range splits {
		if ended.EndTimeMicros/1000 >= h.StartTime {
			h.Events = append(h.Events, event{
				Time: ended.EndTimeMicros / 1000, IsCutover: ended.State == pb.Split_STATE_COMPLETED,
				Text: fmt.Sprintf("shard %d: %s %d %s", ended.ParentId, ended.GetNoun(), ended.Id, enumname.Format(ended.State)),
			})
		}
	}
}

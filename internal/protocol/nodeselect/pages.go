package nodeselect

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// A request without a route is forwarded, and its response brings the route. That
	// may make its node dial a leader, so more than maxUnroutedCount in
	// unroutedInterval wait for a page of routes instead.
	maxUnroutedCount = 4
	unroutedInterval = time.Second
	// Pages that follow each other within unroutedInterval double, so a client holds
	// many routes only if it uses many.
	minPageSize, maxPageSize = 16, 1024
	// pageRetryDelay follows a page that brought no new route.
	pageRetryDelay = 100 * time.Millisecond
	// RouteQueryTimeout bounds the call of TakeRouteQuery.
	RouteQueryTimeout = 10 * time.Second
)

// routePager fetches one page of routes at a time.
type routePager struct {
	intervalEnd   time.Duration
	unroutedCount int

	// missingKey is that of a call that waits, or nil.
	missingKey []byte
	isFetching bool
	// routeUpdateCount is the Selector's when the fetch began.
	routeUpdateCount uint64
	pageSize         int
	nextFetchTime    time.Duration
}

// admitUnrouted reports whether a request for key is sent without a route.
func (p *routePager) admitUnrouted(key []byte, now time.Duration) bool {
	if now >= p.intervalEnd {
		p.intervalEnd, p.unroutedCount = now+unroutedInterval, 0
	}
	if p.unroutedCount < maxUnroutedCount {
		return true
	}
	if !p.isFetching && now >= p.nextFetchTime {
		p.missingKey = append([]byte{}, key...)
	}
	return false
}

// TakeRouteQuery returns the request that a call for which Choose has just
// returned nil waits for, or nil. EndRouteQuery must follow.
func (s *Selector) TakeRouteQuery(now time.Duration) *pb.Request {
	p := &s.pages
	if p.missingKey == nil {
		return nil
	}
	if now-p.nextFetchTime > unroutedInterval {
		p.pageSize = 0
	}
	p.pageSize = min(max(2*p.pageSize, minPageSize), maxPageSize)
	gap := s.Routes.FindGap(p.missingKey)
	// Pages that began at random keys would leave ever smaller gaps between them.
	if p.pageSize < maxPageSize {
		gap.Start = p.missingKey
	}
	p.missingKey, p.isFetching, p.routeUpdateCount = nil, true, s.RouteUpdateCount.Load()
	return &pb.Request{GetRoutes: &pb.GetRoutesRequest{Start: gap.Start, End: gap.End, Limit: uint32(p.pageSize)}}
}

// EndRouteQuery follows the end of TakeRouteQuery's request.
func (s *Selector) EndRouteQuery(now time.Duration) {
	p := &s.pages
	p.isFetching, p.nextFetchTime = false, now
	if s.RouteUpdateCount.Load() == p.routeUpdateCount {
		p.nextFetchTime, p.pageSize = now+pageRetryDelay, 0
	}
}

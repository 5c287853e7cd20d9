package leadership

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// deposalDelay lets a slow leader hand over by itself, which leaves no write in doubt.
	deposalDelay = 500 * time.Millisecond
	// A follower ignores its leader for campaignWindow in each campaignInterval.
	// An append would end its campaign, or make its log differ from the other voters'.
	campaignWindow, campaignInterval = 150 * time.Millisecond, 2 * time.Second
)

// Deposal is a follower's part in replacing a leader that calls itself slow, but
// does not hand over. It only waives the leader's lease in an ordinary pre-vote,
// so nothing happens unless a majority agrees.
type Deposal struct {
	// term is zero unless its leader has been slow since slowSince.
	term                                 ids.Term
	slowSince, ignoreUntil, nextCampaign time.Duration
}

// ObserveLeader takes a message from the leader of term. stagger separates the followers' campaigns.
func (d *Deposal) ObserveLeader(term ids.Term, isSlow bool, now, stagger time.Duration) (mustIgnore, mustCampaign bool) {
	switch {
	case !isSlow:
		*d = Deposal{}
	case term != d.term:
		*d = Deposal{term: term, slowSince: now, nextCampaign: now + deposalDelay + stagger}
	case now >= d.nextCampaign:
		d.ignoreUntil, d.nextCampaign, mustCampaign = now+campaignWindow, now+campaignInterval, true
	}
	return now < d.ignoreUntil, mustCampaign
}

// ObserveCandidate takes a request for a vote or a pre-vote, and reports whether to waive the lease of term's leader.
func (d *Deposal) ObserveCandidate(term ids.Term, now time.Duration) (mustForgetLeader bool) {
	if d.term == 0 || d.term != term || now-d.slowSince < deposalDelay/2 {
		return false
	}
	if now >= d.ignoreUntil {
		// If the candidate's log is shorter, this follower's turn comes within the same window.
		d.ignoreUntil, d.nextCampaign = now+campaignWindow, now+campaignWindow/3
	}
	return true
}

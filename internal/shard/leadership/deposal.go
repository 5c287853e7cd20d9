package leadership

import (
	"cmp"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// deposalDelay lets a slow leader hand over by itself, which leaves no write in doubt.
	deposalDelay = 500 * time.Millisecond
	// A follower ignores its leader for campaignWindow in each campaignInterval.
	// An append would end its campaign, or make its log differ from the other voters'.
	campaignWindow, campaignInterval = 150 * time.Millisecond, 2 * time.Second
	// A lossy leader cannot hand over. Its followers campaign at once, and again after each lossyCampaignInterval.
	lossyCampaignInterval = 2 * campaignWindow
	// A lossy candidate gets pre-votes once no other has won for maxRefusalDuration.
	maxRefusalDuration = 2 * time.Second
)

// Condition is a leader's health, as a follower sees it.
type Condition int

// Slow is the leader's own verdict, and Lossy the follower's, which includes congestion.
const (
	Healthy Condition = iota
	Slow
	Lossy
)

// Deposal is a follower's part in replacing a leader that is lossy, or calls itself
// slow but does not hand over. It only waives the leader's lease in an ordinary pre-vote,
// so nothing happens unless a majority agrees.
type Deposal struct {
	// term is zero unless its leader has been slow since slowSince.
	term                                 ids.Term
	slowSince, ignoreUntil, nextCampaign time.Duration
	// refusalStart is the first request of a lossy candidate since the last leader, or zero.
	refusalStart time.Duration
}

// ObserveLeader takes the condition of the leader of term. stagger separates the followers' campaigns.
func (d *Deposal) ObserveLeader(term ids.Term, condition Condition, now, stagger time.Duration) (mustIgnore, mustCampaign bool) {
	if condition == Healthy {
		*d = Deposal{}
		return false, false
	}
	if term != d.term {
		*d = Deposal{term: term, slowSince: now, nextCampaign: now + deposalDelay + stagger}
	}
	interval := campaignInterval
	if condition == Lossy {
		interval, d.slowSince = lossyCampaignInterval, min(d.slowSince, now-deposalDelay)
		d.nextCampaign = min(d.nextCampaign, max(now+stagger, d.ignoreUntil+interval-campaignWindow))
	}
	if now >= d.nextCampaign {
		d.ignoreUntil, d.nextCampaign, mustCampaign = now+campaignWindow, now+interval, true
	}
	return now < d.ignoreUntil, mustCampaign
}

// RefuseLossyCandidate reports whether to ignore its pre-vote. It would raise the term, and then lose or lead badly.
func (d *Deposal) RefuseLossyCandidate(now time.Duration) bool {
	d.refusalStart = cmp.Or(d.refusalStart, now)
	return now-d.refusalStart < maxRefusalDuration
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

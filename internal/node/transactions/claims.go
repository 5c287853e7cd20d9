package transactions

import (
	"slices"
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// claimTable prevents starvation. A hot counter or section always has some lock, so the earliest of the blocked
// requests claims its keys, and a later prepare of one waits for it to finish.
// Earlier prepares pass, so claims follow the same order as waits for locks, and close no cycle.
// A request behind a lock that may stay has no claim, or one unavailable home would stop the whole partition.
// Only isEmpty is safe for concurrent use.
type claimTable struct {
	// claimants is keyed by user key, or by partition.
	claimants map[string]*waitingCall
	// rangeClaimants need all of their ranges unlocked at once.
	rangeClaimants []*waitingCall
	claims         map[*waitingCall]*claim
	count          atomic.Int64
}

type claim struct {
	names     []string
	followers []*suspension
}

func (t *claimTable) isEmpty() bool { return t.count.Load() == 0 }

// addClaims claims the keys of a transaction, and otherwise the partitions of the call's blockers.
func (t *claimTable) addClaims(c *waitingCall) {
	if t.claims == nil {
		t.claimants, t.claims = map[string]*waitingCall{}, map[*waitingCall]*claim{}
	}
	txn := c.Request.Txn
	if txn == nil {
		for _, b := range c.blockers {
			t.addClaim(c, keys.Partition(b.holder.Participant.Key))
		}
	}
	visitKeys(txn, func(key []byte) { t.addClaim(c, key) })
	if _, isRangeWrite := c.Request.GetWrittenRange(); isRangeWrite && !slices.Contains(t.rangeClaimants, c) {
		t.addClaimant(c)
		t.rangeClaimants = append(t.rangeClaimants, c)
	}
}

func (t *claimTable) addClaimant(c *waitingCall) {
	if t.claims[c] == nil {
		t.claims[c] = &claim{}
		t.count.Add(1)
	}
}

func (t *claimTable) addClaim(c *waitingCall, name []byte) {
	if current := t.claimants[string(name)]; current != nil && compareCalls(current, c) <= 0 {
		return
	}
	t.addClaimant(c)
	t.claimants[string(name)], t.claims[c].names = c, append(t.claims[c].names, string(name))
}

// findClaimant returns a call for which c must wait, or nil.
func (t *claimTable) findClaimant(c *waitingCall) (claimant *waitingCall) {
	if !isPrepare(c.Request) {
		return nil
	}
	visitKeys(c.Request.Txn, func(key []byte) {
		for _, other := range [...]*waitingCall{t.claimants[string(key)], t.claimants[string(keys.Partition(key))]} {
			if other != nil && compareCalls(other, c) < 0 {
				claimant = other
			}
		}
		for _, other := range t.rangeClaimants {
			if claimed, _ := other.Request.GetWrittenRange(); claimed.Contains(key) && compareCalls(other, c) < 0 {
				claimant = other
			}
		}
	})
	return claimant
}

func (t *claimTable) addFollower(claimant *waitingCall, follower *suspension) {
	t.claims[claimant].followers = append(t.claims[claimant].followers, follower)
}

// takeFollowers returns the prepares that have waited for c so far.
func (t *claimTable) takeFollowers(c *waitingCall) (followers []*suspension) {
	if taken := t.claims[c]; taken != nil {
		followers, taken.followers = taken.followers, nil
	}
	return followers
}

// removeClaimant ends the claims of c, if it has any, and returns the prepares that waited for it.
func (t *claimTable) removeClaimant(c *waitingCall) []*suspension {
	removed := t.claims[c]
	if removed == nil {
		return nil
	}
	for _, name := range removed.names {
		if t.claimants[name] == c {
			delete(t.claimants, name)
		}
	}
	t.rangeClaimants = slices.DeleteFunc(t.rangeClaimants, func(other *waitingCall) bool { return other == c })
	delete(t.claims, c)
	t.count.Add(-1)
	return removed.followers
}

// findSuccessor returns the earliest of followers that will wait for an exclusive lock that claimant has just taken, or nil.
// It claims its keys before it meets that lock. Otherwise a whole queue for one key would be executed for each transaction.
func findSuccessor(claimant *waitingCall, response *pb.Response, followers []*suspension) (successor *waitingCall) {
	if len(followers) == 0 || !isPrepare(claimant.Request) || !isApplied(response) {
		return nil
	}
	isExclusive, txn := map[string]bool{}, claimant.Request.Txn
	for _, m := range txn.Mutations {
		if m.Kind != pb.Mutation_KIND_GET && (txn.Phase.NeedsExactCounters || !isBoundedIncrement(m) || m.TtlMs != 0) {
			isExclusive[string(m.Key)] = true
		}
	}
	for _, follower := range followers {
		if c := follower.call; c != nil && !c.Request.Txn.Phase.NoWait && (successor == nil || compareCalls(c, successor) < 0) {
			visitKeys(c.Request.Txn, func(key []byte) {
				if isExclusive[string(key)] {
					successor = c
				}
			})
		}
	}
	return successor
}

// visitKeys accepts a nil txn.
func visitKeys(txn *pb.TxnRequest, visit func(key []byte)) {
	for _, condition := range txn.GetConditions() {
		visit(condition.Key)
	}
	for _, mutation := range txn.GetMutations() {
		visit(mutation.Key)
	}
}

package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// agreementCount nodes must name the same cluster, so that one endpoint whose
	// address has passed to another cluster cannot mislead a new caller.
	agreementCount = 2
	// endpointStagger is how long Discover waits for an endpoint before it also tries the next.
	endpointStagger = 250 * time.Millisecond
	// agreementTimeout is how long the first answer waits for a second.
	agreementTimeout = time.Second
)

// ClusterPin keeps all connections of one caller in one cluster. It is safe for concurrent use.
type ClusterPin struct {
	mutex     sync.Mutex
	clusterID string
}

// NewClusterPin returns a pin of clusterID, or, if that is empty, of the cluster that Discover finds.
func NewClusterPin(clusterID string) *ClusterPin {
	return &ClusterPin{clusterID: clusterID}
}

// GetClusterID returns "" until a cluster is pinned.
func (p *ClusterPin) GetClusterID() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.clusterID
}

// Admit returns an error unless reached can be a member of the pinned cluster.
// If no cluster is pinned, it pins that of reached.
func (p *ClusterPin) Admit(reached Identity) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := reached.CheckExpected(Identity{ClusterID: p.clusterID}); err != nil {
		return err
	}
	p.clusterID = cmp.Or(p.clusterID, reached.ClusterID)
	return nil
}

// Discover pins the cluster that two endpoints name. If the others fail or are
// slow, one is enough, and so it is if a cluster is pinned already. The pin stays
// empty if the endpoints that answered name no cluster.
//
// identify reports the node at endpoints[index]. Discover calls it concurrently,
// in the order of endpoints, and returns after the last call has.
func (p *ClusterPin) Discover(
	ctx context.Context, endpoints []string, identify func(ctx context.Context, index int) (Identity, error),
) error {
	type answer struct {
		endpoint string
		identity Identity
		err      error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	expected, votes := Identity{ClusterID: p.GetClusterID()}, endpointVotes{requiredCount: agreementCount}
	if expected.ClusterID != "" {
		votes.requiredCount = 1
	}
	answers, startedCount := make(chan answer, len(endpoints)), 0
	startNext := func() {
		if index := startedCount; index < len(endpoints) && ctx.Err() == nil {
			startedCount++
			calls.Go(func() {
				identity, err := identify(ctx, index)
				answers <- answer{endpoints[index], identity, cmp.Or(err, identity.CheckExpected(expected))}
			})
		}
	}
	for range votes.requiredCount {
		startNext()
	}
	stagger := time.Tick(endpointStagger)
	var deadline <-chan time.Time
	for answerCount := 0; answerCount < startedCount; {
		select {
		case <-stagger:
			startNext()
		case <-deadline:
			cancel()
		case answer := <-answers:
			answerCount++
			if answer.err != nil {
				votes.failures = append(votes.failures, fmt.Errorf("%s: %w", answer.endpoint, answer.err))
			} else if votes.add(answer.endpoint, answer.identity) {
				return p.Admit(answer.identity)
			} else if deadline == nil {
				deadline = time.After(agreementTimeout)
			}
			if answer.err != nil || answerCount == startedCount {
				startNext()
			}
		}
	}
	identity, err := votes.findOnlyCluster(ctx)
	return cmp.Or(err, p.Admit(identity))
}

// endpointVotes collects the answers of Discover.
type endpointVotes struct {
	requiredCount int
	endpoints     []string
	identities    []Identity
	failures      []error
}

// add reports whether requiredCount different nodes have named identity's cluster.
func (v *endpointVotes) add(endpoint string, identity Identity) bool {
	count := 1
	for _, other := range v.identities {
		if other.ClusterID == identity.ClusterID && (other.NodeID != identity.NodeID || identity.NodeID == 0) {
			count++
		}
	}
	v.endpoints, v.identities = append(v.endpoints, endpoint), append(v.identities, identity)
	return count >= v.requiredCount
}

// findOnlyCluster decides once no more answers come.
func (v *endpointVotes) findOnlyCluster(ctx context.Context) (Identity, error) {
	if len(v.identities) == 0 {
		return Identity{}, cmp.Or(errors.Join(v.failures...), ctx.Err(), errors.New("the list of endpoints is empty"))
	}
	var members []Identity
	var descriptions []string
	for index, identity := range v.identities {
		if identity.ClusterID != "" {
			members = append(members, identity)
			descriptions = append(descriptions, fmt.Sprintf("%s to %.64q", v.endpoints[index], identity.ClusterID))
		}
	}
	if slices.ContainsFunc(members, func(other Identity) bool { return other.ClusterID != members[0].ClusterID }) {
		return Identity{}, fmt.Errorf("the endpoints belong to different clusters (%s); set the expected cluster ID",
			strings.Join(descriptions, ", "))
	}
	return cmp.Or(members...), nil
}

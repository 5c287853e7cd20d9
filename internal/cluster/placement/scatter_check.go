package placement

import (
	"fmt"

	"github.com/finchline/splitkv/internal/base/keys"
)

// CheckScatter returns an error if a scatter would skip a shard that overlaps scope, and so end without having spread it.
func CheckScatter(cluster *Cluster, scope keys.Range) error {
	for _, s := range newPlanner(cluster).shards {
		if !s.overlaps(scope) || s.IsMoving() && s.leader != nil {
			continue // A scatter waits for a move, which may be the repair.
		}
		for _, n := range s.voters {
			if !n.isAvailable() {
				return fmt.Errorf("shard %d cannot be scattered while its voter on node %d is down or draining", s.Id, n.getID())
			}
		}
	}
	return nil
}

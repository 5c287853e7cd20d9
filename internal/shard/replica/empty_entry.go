package replica

import "github.com/finchline/splitkv/internal/protocol/statepb"

// CommitEmptyEntry proposes an entry without effect, if the replica leads. onCommit runs only if it commits.
func (r *Replica) CommitEmptyEntry(onCommit func()) {
	r.postToLeader(func(l *leader) {
		l.submitControl(&statepb.Control{}, nil, func(isApplied bool) {
			if isApplied {
				onCommit()
			}
		})
	}, func() {})
}

package transactions

import "time"

// A transaction whose commit has missed its deadline starts again, with a new one. After a failover, that is all. But on slow links,
// in an overload or with disputed clocks, it would never commit. So if an attempt that began after a late
// commit is late too, its coordinator accepts no deadline for lateCommitPeriod.
const lateCommitPeriod = 10 * time.Second

// lateCommits is a coordinator's record of them. Its times are those of Runtime.Elapsed.
type lateCommits struct {
	// firstTime is that of the first one in the last lateCommitPeriod, or zero.
	firstTime time.Duration
	periodEnd time.Duration
}

func (l *lateCommits) recordCommit(attemptStart, now time.Duration) {
	if l.firstTime == 0 || now-l.firstTime > lateCommitPeriod {
		l.firstTime = now
	} else if attemptStart >= l.firstTime {
		l.periodEnd = now + lateCommitPeriod
	}
}

func (l *lateCommits) acceptsDeadline(now time.Duration) bool { return now >= l.periodEnd }

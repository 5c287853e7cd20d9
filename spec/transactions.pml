/*
 * One write across a home and two participants, each of which it increments.
 * Its client retries, so two coordinators each run an attempt. The one shard
 * that owns all three partitions may split at any step. README.md lists the abstractions.
 *
 * Each of these macros removes one safeguard, and must cause a violation:
 * ABORT_NOT_LOGGED, ABORT_FORGOTTEN_EARLY, COMMIT_FORGOTTEN_EARLY, NO_VERSION_CHECK,
 * NO_STORED_RESULT, SPLIT_DROPS_DECISIONS, SPLIT_DROPS_INTENTS, NO_SWEEPER.
 */

#define ATTEMPT_COUNT 2
#define PARTICIPANT_COUNT 2
#ifndef MAX_REPEATED_PREPARES
#define MAX_REPEATED_PREPARES 1
#endif
#define ABORTED 255

/* The split leaves participant 0 in shard 0, and gives the home and participant 1 to shard 1. */
#define getOwner(p) (hasSplit -> p : 0)
#define HOME_SHARD getOwner(1)

typedef Attempt {
	/* Replicated state. An intent is its version, and a decision is ABORTED or the commit's version. */
	byte intents[PARTICIPANT_COUNT];
	byte decision;
	bit isPastDeadline; /* in the home's log time */

	/* The coordinator's state. */
	bit hasPrepared[PARTICIPANT_COUNT];
	byte minVersion;

	/* A request that has been sent can arrive at any later time, and more than once. */
	bit isCommitSent, isAbortSent;
	byte releasedVersion; /* that of the releases which commit */
	bit isReleased[PARTICIPANT_COUNT];
};

Attempt attempts[ATTEMPT_COUNT];
byte lastVersions[2];
byte homeValue, values[PARTICIPANT_COUNT];
bit hasResult, hasSplit;
byte repeatedCount;
bool whole_reads = true, whole_backups = true, exactly_once = true, all_reclaimed = true;

#define A attempts[a]
#define isCommit(decision) (decision != 0 && decision != ABORTED)
#define isLocked(p) (attempts[0].intents[p] || attempts[1].intents[p])
#ifdef NO_VERSION_CHECK
#define commits(intent, version) (intent != 0)
#else
#define commits(intent, version) (intent != 0 && intent <= version)
#endif
#define countInBackup(a, p) (isCommit(attempts[a].decision) && commits(attempts[a].intents[p], attempts[a].decision))
#define readsWhole(p) (isLocked(p) || values[p] == homeValue)
#define backsUpWhole(p) (values[p] + countInBackup(0, p) + countInBackup(1, p) == homeValue)

#ifdef NO_STORED_RESULT
#define isReplay A.releasedVersion
#else
#define isReplay hasResult
#endif
#define canCommit (!isReplay && A.decision == 0 && !A.isPastDeadline)

#ifdef ABORT_FORGOTTEN_EARLY
#define canForgetAbort true
#else
#define canForgetAbort A.isPastDeadline
#endif
#ifdef COMMIT_FORGOTTEN_EARLY
#define canForgetCommit A.isReleased[0]
#else
#define canForgetCommit (A.isReleased[0] && A.isReleased[1])
#endif
#ifdef NO_SWEEPER
#define hasAbandonedIntent false
#else
#define hasAbandonedIntent (A.intents[0] || A.intents[1])
#endif

inline checkProperties() {
	whole_reads = readsWhole(0) && readsWhole(1);
	whole_backups = backsUpWhole(0) && backsUpWhole(1);
	exactly_once = homeValue <= 1 && values[0] <= 1 && values[1] <= 1;
	assert(exactly_once);
	assert(whole_reads);
	assert(whole_backups)
}

inline prepare(p) {
	lastVersions[getOwner(p)]++;
	A.intents[p] = lastVersions[getOwner(p)]
}

#define PARTICIPANT_STEPS(p) \
	:: d_step { !A.hasPrepared[p] -> \
		prepare(p); \
		A.hasPrepared[p] = true; \
		A.minVersion = (A.intents[p] > A.minVersion -> A.intents[p] : A.minVersion) } \
	:: d_step { A.hasPrepared[p] && !A.intents[p] && repeatedCount < MAX_REPEATED_PREPARES -> \
		repeatedCount++; prepare(p); checkProperties() } \
	:: d_step { A.isAbortSent && A.intents[p] -> A.intents[p] = 0; checkProperties() } \
	:: d_step { A.releasedVersion && (A.intents[p] || !A.isReleased[p]) -> \
		if \
		:: commits(A.intents[p], A.releasedVersion) -> \
			values[p]++; \
			lastVersions[getOwner(p)] = (A.releasedVersion > lastVersions[getOwner(p)] -> A.releasedVersion : lastVersions[getOwner(p)]) \
		:: else \
		fi; \
		A.intents[p] = 0; A.isReleased[p] = true; checkProperties() }

active [ATTEMPT_COUNT] proctype runAttempt() {
	byte a = _pid;
	bit isCoordinatorDead;
end:
	do
	PARTICIPANT_STEPS(0)
	PARTICIPANT_STEPS(1)
	:: d_step { !isCoordinatorDead && !A.isCommitSent -> isCoordinatorDead = true }
	/* The coordinator gives up before its commit, and releases without a decision. */
	:: d_step { !isCoordinatorDead && !A.isCommitSent -> isCoordinatorDead = true; A.isAbortSent = true }
	:: d_step { !isCoordinatorDead && !A.isCommitSent && A.hasPrepared[0] && A.hasPrepared[1] -> A.isCommitSent = true }
	:: d_step { A.isCommitSent && canCommit ->
		lastVersions[HOME_SHARD] = (A.minVersion > lastVersions[HOME_SHARD] -> A.minVersion : lastVersions[HOME_SHARD] + 1);
		A.decision = lastVersions[HOME_SHARD];
		A.releasedVersion = A.decision; /* by the coordinator, a waiter or the home's sweeper */
		homeValue++;
		hasResult = true;
		checkProperties() }
	/* The home refuses the commit, or replays a result without a decision of this attempt. */
	:: d_step { A.isCommitSent && !canCommit && !isCommit(A.decision) && !A.isAbortSent -> A.isAbortSent = true }
	/* A waiter, a sweeper, or a coordinator in doubt has the home decide. Its request may be arbitrarily late.
	 * The home does the same to a commit that may have missed its commit deadline, by a clock that need not be monotonic. */
	:: d_step { (hasAbandonedIntent || A.isCommitSent) && A.decision == 0 && !A.isAbortSent ->
#ifndef ABORT_NOT_LOGGED
		A.decision = (A.isPastDeadline -> 0 : ABORTED);
#endif
		A.isAbortSent = true }
	:: d_step { A.decision == ABORTED && canForgetAbort || isCommit(A.decision) && canForgetCommit -> A.decision = 0; checkProperties() }
	:: d_step { !A.isPastDeadline -> A.isPastDeadline = true }
	od
}

active proctype splitShard() {
	d_step {
		hasSplit = true;
		lastVersions[1] = lastVersions[0];
#ifdef SPLIT_DROPS_DECISIONS
		attempts[0].decision = 0;
#endif
#ifdef SPLIT_DROPS_INTENTS
		attempts[0].intents[1] = 0;
#endif
		checkProperties()
	}
	timeout;
	all_reclaimed = !isLocked(0) && !isLocked(1) && attempts[0].decision == 0 && attempts[1].decision == 0;
	assert(all_reclaimed)
}

/*
 * One merge on three nodes. The left parent decides, and the right one claims and follows.
 * README.md lists the abstractions.
 *
 * Each of these macros removes one safeguard, and must cause a violation:
 * COMMIT_WITHOUT_CLAIM, RELEASE_ON_TIMER, ABORT_KEEPS_GENERATION, BUILD_FROM_ONE_FREEZE, RETIRE_AFTER_ONE_CHILD.
 */

#define NODE_COUNT 3

/* The committed states of a parent, in the order of its log. */
#define IDLE 0
#define BEGUN 1
#define FROZEN 2
#define ABORTED 3
/* The shard has changed its members or has split, so its log no longer shows the merge. */
#define CHANGED 4

byte left, right;
/* The left parent's keys have a route of a higher generation. */
bit hasNewerRoute;
byte rightWriteCount;

/* What each node has applied. A restart replays the logs. */
byte appliedLeft[NODE_COUNT], appliedRight[NODE_COUNT], appliedWriteCount[NODE_COUNT];
/* Durable. */
bit hasChild[NODE_COUNT], hasRetired[NODE_COUNT];
/* The last node's disk is lost for good. */
bit isLost;

#define isLive(n) (!isLost || (n) != NODE_COUNT - 1)
#define childCount (hasChild[0] + hasChild[1] + hasChild[2])
#define liveChildCount (hasChild[0] + hasChild[1] + (hasChild[2] && !isLost))
#define parentCount (!hasRetired[0] + !hasRetired[1] + (!hasRetired[2] && !isLost))
/* A node that leads, or once led, proposes from its own applied state. */
#define canPropose(n) (!hasRetired[n] && parentCount >= 2)
#define anyApplied(applied, state) (applied[0] == state || applied[1] == state || applied[2] == state)

/* A violation is reported under the property's name. */
#define check(property, condition) if :: !(condition) -> assert(property) :: else fi
bit one_writable_owner, no_lost_write, merge_ends;

#ifdef COMMIT_WITHOUT_CLAIM
#define hasSeenClaim true
#else
#define hasSeenClaim anyApplied(appliedRight, BEGUN)
#endif

#ifdef RELEASE_ON_TIMER
#define mayRelease true
#else
#define mayRelease hasNewerRoute
#endif

#ifdef ABORT_KEEPS_GENERATION
#define ABORT_RAISES_GENERATION false
#else
#define ABORT_RAISES_GENERATION true
#endif

#ifdef BUILD_FROM_ONE_FREEZE
#define canBuild(n) (appliedLeft[n] == FROZEN)
#else
#define canBuild(n) (appliedLeft[n] == FROZEN && appliedRight[n] == FROZEN)
#endif

#ifdef RETIRE_AFTER_ONE_CHILD
#define mayRetire (childCount >= 1)
#else
#define mayRetire (childCount >= 2)
#endif

proctype RunNode(byte n) {
	do
	/* An entry that finds another state in the log has no effect, so only the others are steps. */
	:: d_step { isLive(n) && canPropose(n) && left == IDLE -> left = BEGUN }
	:: d_step { isLive(n) && canPropose(n) && left == BEGUN && hasSeenClaim -> left = FROZEN }
	:: d_step { isLive(n) && canPropose(n) && left == BEGUN -> left = ABORTED; hasNewerRoute = ABORT_RAISES_GENERATION }
	/* The left parent's message may be arbitrarily late. */
	:: d_step { isLive(n) && canPropose(n) && right == IDLE && left != IDLE -> right = BEGUN }
	:: d_step { isLive(n) && canPropose(n) && right == IDLE -> right = CHANGED }
	:: d_step { isLive(n) && canPropose(n) && right == BEGUN && anyApplied(appliedLeft, FROZEN) -> right = FROZEN }
	:: d_step { isLive(n) && canPropose(n) && right == BEGUN && mayRelease -> right = ABORTED }
	:: d_step { isLive(n) && canPropose(n) && right != FROZEN && rightWriteCount < 2 ->
		check(one_writable_owner, childCount == 0); rightWriteCount++ }

	:: d_step { isLive(n) && !hasRetired[n] && parentCount >= 2 && appliedLeft[n] != left -> appliedLeft[n] = left }
	:: d_step { isLive(n) && !hasRetired[n] && parentCount >= 2 && (appliedRight[n] != right || appliedWriteCount[n] != rightWriteCount) ->
		appliedRight[n] = right; appliedWriteCount[n] = rightWriteCount }
	:: d_step { isLive(n) && !hasRetired[n] && !hasChild[n] && canBuild(n) ->
		check(no_lost_write, appliedWriteCount[n] == rightWriteCount); hasChild[n] = true; hasNewerRoute = true }
	/* A snapshot. */
	:: d_step { isLive(n) && !hasChild[n] && liveChildCount >= 1 -> hasChild[n] = true }
	:: d_step { isLive(n) && !hasRetired[n] && mayRetire -> hasRetired[n] = true }
	od
}

proctype InjectFaults() {
	do
	:: d_step { appliedLeft[0] = IDLE; appliedRight[0] = IDLE; appliedWriteCount[0] = 0 }
	:: d_step { appliedLeft[2] = IDLE; appliedRight[2] = IDLE; appliedWriteCount[2] = 0 }
	:: d_step { !isLost -> isLost = true }
	od
}

init {
	atomic { run RunNode(0); run RunNode(1); run RunNode(2); run InjectFaults() }
	/* Runs without a fault are finite, so each ends with no node able to step. */
	d_step {
		!enabled(1) && !enabled(2) && !enabled(3) ->
		check(merge_ends, left == ABORTED && right != BEGUN && right != FROZEN || hasChild[0] && hasChild[1] && parentCount == 0)
	}
}

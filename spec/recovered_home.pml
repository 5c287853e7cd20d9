/*
 * One attempt whose home is not its first partition, a third partition that it increments, and a retry with its
 * idempotency key. The home is recovered up to twice, at any step, and each recovery may lose its decision.
 *
 * Each of these macros removes one safeguard, and must cause a violation: NO_LOST_MARK, EPOCH_OF_FENCE, NO_EPOCH.
 */

#define MAX_EPOCH 2
#define ABORTED 1
#define COMMITTED 2

/* A recovery fences the nodes, then builds the home's shard, and then announces its route. */
byte fenceEpoch, shardEpoch, routeEpoch, attemptEpoch;
byte decision, value;
bit hasBegun, beganOnCurrentRoute, hasResultLock, hasIntent, hasResult, hasMark;
/* A release that has been sent can arrive at any later time. */
bit isCommitReleased, isAbortReleased, isMarkReleased;
bool exactly_once = true, new_key_accepted = true;

#ifdef NO_LOST_MARK
#define mayHaveLostCommit false
#else
#define mayHaveLostCommit (attemptEpoch < shardEpoch)
#endif

active proctype runAttempt() {
end:
	do
	:: d_step { fenceEpoch == shardEpoch && fenceEpoch < MAX_EPOCH -> fenceEpoch++ }
	:: d_step { shardEpoch < fenceEpoch -> shardEpoch++; beganOnCurrentRoute = false }
	:: d_step { shardEpoch < fenceEpoch -> shardEpoch++; beganOnCurrentRoute = false; decision = 0 }
	:: d_step { routeEpoch < shardEpoch -> routeEpoch++ }
	:: d_step { !hasBegun ->
#if defined(EPOCH_OF_FENCE)
		attemptEpoch = fenceEpoch;
#elif !defined(NO_EPOCH)
		attemptEpoch = routeEpoch;
#endif
		hasBegun = true; hasResultLock = true; hasIntent = true; beganOnCurrentRoute = routeEpoch == shardEpoch }
	/* A lost abort is left out: the recovery's report covers that attempt. */
	:: d_step { hasBegun && decision == 0 && !isAbortReleased && !isMarkReleased -> decision = COMMITTED; isCommitReleased = true }
	:: d_step { hasBegun && decision != COMMITTED ->
		decision = ABORTED;
		if
		:: mayHaveLostCommit -> isMarkReleased = true
		:: else -> isAbortReleased = true
		fi;
		new_key_accepted = !(isMarkReleased && beganOnCurrentRoute);
		assert(new_key_accepted) }
	:: d_step { hasIntent && isCommitReleased -> hasIntent = false; value++; exactly_once = value <= 1; assert(exactly_once) }
	:: d_step { hasIntent && (isAbortReleased || isMarkReleased) -> hasIntent = false }
	:: d_step { hasResultLock && isCommitReleased -> hasResultLock = false; hasResult = true }
	:: d_step { hasResultLock && isAbortReleased -> hasResultLock = false }
	:: d_step { hasResultLock && isMarkReleased -> hasResultLock = false; hasMark = true }
	/* The retry waits for both locks, and is one step. */
	:: d_step { hasBegun && !hasResultLock && !hasIntent && !hasResult && !hasMark ->
		hasResult = true; value++; exactly_once = value <= 1; assert(exactly_once) }
	od
}

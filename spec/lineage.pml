/*
 * Three generations of splits on one node, none of which waits for a flush:
 *
 *     0 -> 1, 2      2 -> 3, 4, 5      5 -> 6, 7
 *
 * split.pml covers the agreement between nodes. Here every cutover is committed
 * and a majority has every child, so only local state keeps a parent. README.md
 * lists the abstractions.
 *
 * Each of these macros removes one safeguard, and must cause a violation:
 * FREEZING_IS_DURABILITY, FROZEN_CHILD_RELEASES_PARENT, TRUNCATE_PENDING_LOG,
 * DELETE_BEFORE_SYNC, REBUILD_ONE_GENERATION, ABANDON_ONE_GENERATION.
 */

#define SHARD_COUNT 8
#ifndef MAX_UNSYNCED_COUNT
#define MAX_UNSYNCED_COUNT 2
#endif

#define getParent(s) ((s) <= 2 -> 0 : ((s) <= 5 -> 2 : 5))
#define isLeaf(s) ((s) != 0 && (s) != 2 && (s) != 5)
#define isAnyChild(s, test) ((s) == 0 && (test(1) || test(2)) || (s) == 2 && (test(3) || test(4) || test(5)) || (s) == 5 && (test(6) || test(7)))

/* States of a replica in the catalog, where 0 is absent. CUTOVER is the record that freezes one and creates its children. */
mtype = { PENDING, PENDING_FROZEN, ACTIVE, FROZEN, DAMAGED, ENDED, CUTOVER };

typedef Catalog { mtype states[SHARD_COUNT] };
Catalog view; /* includes unsynced records */
Catalog disk; /* synced records only */
chan unsynced = [MAX_UNSYNCED_COUNT] of { mtype, byte };

bit isRunning[SHARD_COUNT];
bit hasCutOver[SHARD_COUNT];  /* in this process */
bit hasOwnFiles[SHARD_COUNT]; /* the store's files hold its own state, not an ancestor's */
bit isTruncated[SHARD_COUNT]; /* the log no longer starts at the parent's cutover */
byte lostShard = SHARD_COUNT; /* at most one store is lost */

#define isPending(s) (view.states[s] == PENDING || view.states[s] == PENDING_FROZEN)
#define isFrozen(state) (state == FROZEN || state == PENDING_FROZEN)
#define hasRoom (len(unsynced) < MAX_UNSYNCED_COUNT)
#define descendsFromLostShard(s) (!isLeaf(lostShard) && lostShard <= getParent(s))

#ifdef FROZEN_CHILD_RELEASES_PARENT
#define holdsParent(s) (view.states[s] == PENDING)
#else
#define holdsParent(s) isPending(s)
#endif

#ifdef REBUILD_ONE_GENERATION
#define needsStore(s) (view.states[s] == PENDING)
#else
#define needsStore(s) isPending(s)
#endif

#ifdef FREEZING_IS_DURABILITY
#define getFrozenState(state) FROZEN
#else
#define getFrozenState(state) (state == PENDING || state == PENDING_FROZEN -> PENDING_FROZEN : FROZEN)
#endif

#ifdef ABANDON_ONE_GENERATION
#define hasParent(s) isFrozen(disk.states[getParent(s)])
#else
#define hasParent(s) isFrozen(view.states[getParent(s)])
#endif

/* A violation is reported under the property's name. */
#define check(property, condition) if :: !(condition) -> assert(property) :: else fi
bit no_lost_replica, lineage_ends;

hidden byte each, child, recordShard;
hidden mtype recordKind;

inline applyRecord(catalog, kind, target) {
	if
	:: kind == CUTOVER ->
		catalog.states[target] = getFrozenState(catalog.states[target]);
		for (child : 1 .. SHARD_COUNT - 1) {
			if
			:: getParent(child) == target && catalog.states[child] == 0 -> catalog.states[child] = PENDING
			:: else
			fi
		}
	:: else -> catalog.states[target] = kind
	fi
}

inline appendRecord(newKind) {
	recordKind = newKind;
	applyRecord(view, recordKind, shard);
	unsynced ! recordKind, shard
}

/* Runs again after a restart, and then only starts the pending children. */
inline applyCutover() {
	hasCutOver[shard] = true;
	if
	:: !isFrozen(view.states[shard]) -> appendRecord(CUTOVER)
	:: else
	fi;
	for (each : 1 .. SHARD_COUNT - 1) {
		isRunning[each] = isRunning[each] || getParent(each) == shard && needsStore(each)
	}
	skip
}

inline endReplica() {
	isRunning[shard] = false; hasCutOver[shard] = false;
#ifdef DELETE_BEFORE_SYNC
	hasOwnFiles[shard] = false;
#endif
	appendRecord(ENDED)
}

proctype RunReplica(byte shard) {
	do
	:: d_step { hasRoom && isRunning[shard] && !isLeaf(shard) && !hasCutOver[shard] -> applyCutover() }
	/* The first flush may end at any time, also after the replica has frozen. */
	:: d_step { isRunning[shard] && !hasOwnFiles[shard] -> hasOwnFiles[shard] = true }
	:: d_step { hasRoom && isRunning[shard] && hasOwnFiles[shard] && isPending(shard) -> appendRecord((view.states[shard] == PENDING -> ACTIVE : FROZEN)) }
#ifdef TRUNCATE_PENDING_LOG
	:: d_step { isRunning[shard] && hasOwnFiles[shard] && !isTruncated[shard] -> isTruncated[shard] = true }
#endif
	:: d_step { hasRoom && !isLeaf(shard) && isFrozen(view.states[shard]) && isRunning[shard] && !isAnyChild(shard, holdsParent) -> endReplica() }
	/* Shard 7 may move to another node. */
	:: d_step { hasRoom && shard == 7 && isRunning[shard] -> endReplica() }
	/* A snapshot replaces a damaged replica, unless its shard has split. */
	:: d_step { hasRoom && view.states[shard] == DAMAGED && !isLeaf(shard) -> endReplica() }
	:: d_step { hasRoom && view.states[shard] == DAMAGED && isLeaf(shard) -> hasOwnFiles[shard] = true; isRunning[shard] = true; appendRecord(ACTIVE) }
	od
}

proctype SyncLog() {
	do
	:: d_step { nempty(unsynced) ->
		unsynced ? recordKind, recordShard;
		applyRecord(disk, recordKind, recordShard);
		hasOwnFiles[recordShard] = hasOwnFiles[recordShard] && recordKind != ENDED }
	od
}

/* A restart opens the stores that are not pending, and abandons the pending replicas whose parent is gone. */
inline crashAndRestart() {
	do
	:: nempty(unsynced) -> unsynced ? _, _
	:: empty(unsynced) -> break
	od;
	for (each : 0 .. SHARD_COUNT - 1) {
		view.states[each] = disk.states[each];
		hasCutOver[each] = false;
		isRunning[each] = view.states[each] == ACTIVE || view.states[each] == FROZEN;
		check(no_lost_replica, !isRunning[each] || hasOwnFiles[each]);
		hasOwnFiles[each] = isRunning[each];
		if
		:: isPending(each) && !hasParent(each) ->
			check(no_lost_replica, descendsFromLostShard(each));
			view.states[each] = DAMAGED
		:: else -> check(no_lost_replica, !isPending(each) || !isTruncated[each])
		fi
	}
	for (each : 0 .. SHARD_COUNT - 1) {
		disk.states[each] = view.states[each]
	}
	skip
}

#define canLoseStore(s) (lostShard == SHARD_COUNT && disk.states[s] == FROZEN)

proctype CrashNode() {
	do
	:: d_step { crashAndRestart() }
	:: d_step { canLoseStore(0) -> lostShard = 0; disk.states[0] = DAMAGED; crashAndRestart() }
	:: d_step { canLoseStore(2) -> lostShard = 2; disk.states[2] = DAMAGED; crashAndRestart() }
	od
}

init {
	atomic {
		view.states[0] = ACTIVE; disk.states[0] = ACTIVE; isRunning[0] = true; hasOwnFiles[0] = true;
		run RunReplica(0); run RunReplica(1); run RunReplica(2); run RunReplica(3);
		run RunReplica(4); run RunReplica(5); run RunReplica(6); run RunReplica(7);
		run SyncLog(); run CrashNode()
	}
	/* Runs without a crash are finite, so each ends with no replica able to step. */
	d_step {
		!enabled(1) && !enabled(2) && !enabled(3) && !enabled(4) && !enabled(5) && !enabled(6) && !enabled(7) && !enabled(8) && !enabled(9) ->
		for (each : 0 .. SHARD_COUNT - 1) {
			check(lineage_ends, disk.states[each] == ENDED || disk.states[each] == ACTIVE && isLeaf(each) && isRunning[each] ||
				disk.states[each] == 0 && descendsFromLostShard(each))
		}
		skip
	}
}

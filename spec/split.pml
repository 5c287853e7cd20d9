/*
 * One split of a shard with three replicas: begin, commit or abort, handover to
 * two children, and deletion of the parent. README.md lists the abstractions.
 *
 * Each of these macros removes one safeguard, and must cause a violation:
 * NO_FENCE, NO_ATOMIC_ACTIVATION, NO_RETRY_TABLE, RECREATE_CHILD, EARLY_DELETE,
 * NO_CHILD_SNAPSHOT.
 */

#define NODE_COUNT 3
#ifndef CRASHING_NODE_COUNT
#define CRASHING_NODE_COUNT 1 /* these crash any number of times; the others sync at once */
#endif
#ifndef MAX_PARENT_ATTEMPTS
#define MAX_PARENT_ATTEMPTS 1 /* the client may also retry at the child */
#endif
#define LEFT 0
#define RIGHT 1

mtype = {
	/* Entries of the parent's log. */
	WRITE, BEGIN, COMMIT, ABORT,
	/* Phases of the parent's state machine. */
	SERVING, SPLITTING, COMMITTED, ABORTED,
	/* States of a replica in a node's catalog. 0 is a live parent or an absent child. */
	FROZEN, DELETED, PENDING, DURABLE,
	/* Records of a node's shared log. */
	ACTIVATE, FREEZE_PARENT, CREATE_CHILD, MARK_DURABLE, CHILD_ENTRY, DELETE_PARENT
};

/* The rows: one counter in the left child's range, and the retry table of one increment. */
typedef Store { byte counter; bit hasResult };

/* The result of replaying a node's shared log. */
typedef Catalog { mtype parent; mtype child[2]; bit hasChildEntry };

typedef Node {
	Catalog view;      /* includes unsynced records */
	Catalog disk;      /* synced records only */
	byte appliedCount; /* of the parent's entries */
	mtype phase;
	Store parentStore;
	Store leftStore;   /* as of the cutover */
	bit isBuilt[2]     /* the child has a store */
};

Node nodes[NODE_COUNT];
chan unsynced[NODE_COUNT] = [9] of { mtype, bit };

mtype parentLog[MAX_PARENT_ATTEMPTS + 3]; /* committed entries */
byte parentLogLength;
byte attemptCount;
bit isBeginProposed, isCommitProposed, isAbortProposed, isChildWriteProposed;

/* History, for the properties only. */
bit isAcknowledged;
bit isChildWritable;  /* some replica of the left child has had a store */
byte handoverLength;  /* parentLogLength at that moment */
mtype outcome;        /* COMMITTED or ABORTED, once any replica has decided */
byte cutoverCounter;  /* the parent's counter at the commit entry */

#define self nodes[id]
#define isMajority(test) (test(0) + test(1) + test(2) >= 2)
#define hasDurableEntry(n) nodes[n].disk.hasChildEntry
#define hasCreatedChildren(n) (nodes[n].disk.child[LEFT] != 0 && nodes[n].disk.child[RIGHT] != 0)
#define hasParentLog(n) (nodes[n].disk.parent != DELETED)
#define hasDurableChildren(catalog) (catalog.child[LEFT] == DURABLE && catalog.child[RIGHT] == DURABLE)
#define canLeadParent (self.view.parent == 0 && isMajority(hasParentLog))
#define isParentLogAvailable (hasParentLog((id + 1) % NODE_COUNT) || hasParentLog((id + 2) % NODE_COUNT))

/* A violation is reported under the property's name. */
#define check(property, condition) if :: !(condition) -> assert(property) :: else fi
bit one_writable_owner, no_lost_write, no_repeated_write, no_half_built_child, one_outcome, split_ends;

inline createChild(catalog, side) {
	if
#ifdef RECREATE_CHILD
	:: catalog.child[side] = PENDING; catalog.hasChildEntry = catalog.hasChildEntry && side == RIGHT
#else
	:: catalog.child[side] == 0 -> catalog.child[side] = PENDING
	:: else
#endif
	fi
}

inline applyRecord(catalog, kind, side) {
	if
	:: kind == ACTIVATE -> catalog.parent = FROZEN; createChild(catalog, LEFT); createChild(catalog, RIGHT)
	:: kind == FREEZE_PARENT -> catalog.parent = FROZEN
	:: kind == CREATE_CHILD -> createChild(catalog, side)
	:: kind == MARK_DURABLE -> catalog.child[side] = DURABLE
	:: kind == CHILD_ENTRY -> catalog.hasChildEntry = true
	:: kind == DELETE_PARENT -> catalog.parent = DELETED
	fi
}

inline syncRecord() {
	unsynced[id] ? recordKind, recordSide;
	wasCommitted = isMajority(hasDurableEntry);
	applyRecord(self.disk, recordKind, recordSide);
	check(no_lost_write, !wasCommitted || isMajority(hasDurableEntry));
	recordKind = 0; recordSide = 0; wasCommitted = 0
}

inline appendRecord(newKind, newSide) {
	applyRecord(self.view, newKind, newSide);
	unsynced[id] ! newKind, newSide;
	if
	:: id >= CRASHING_NODE_COUNT -> syncRecord()
	:: else
	fi
}

inline proposeEntry(entry) {
	parentLog[parentLogLength] = entry;
	parentLogLength++
}

inline decideOutcome(decision) {
	check(one_outcome, outcome == 0 || outcome == decision);
	outcome = decision;
	self.phase = decision
}

inline applyWrite() {
	check(one_writable_owner, !isChildWritable || self.appliedCount < handoverLength);
	self.parentStore.counter = self.parentStore.counter + !self.parentStore.hasResult;
	self.parentStore.hasResult = true
}

inline buildLeftStore(source) {
	self.leftStore.counter = source.counter;
#ifndef NO_RETRY_TABLE
	self.leftStore.hasResult = source.hasResult;
#endif
	check(no_half_built_child, self.leftStore.counter == cutoverCounter);
	if
	:: !isChildWritable -> isChildWritable = true; handoverLength = parentLogLength
	:: else
	fi
}

/* Runs again after a restart, and then only rebuilds the pending children. */
inline applyCommit() {
	if
	:: outcome == 0 -> cutoverCounter = self.parentStore.counter
	:: else
	fi;
	decideOutcome(COMMITTED);
	if
	:: self.view.parent == 0 ->
#ifdef NO_ATOMIC_ACTIVATION
		appendRecord(FREEZE_PARENT, 0); appendRecord(CREATE_CHILD, LEFT); appendRecord(CREATE_CHILD, RIGHT)
#else
		appendRecord(ACTIVATE, 0)
#endif
	:: else
	fi;
	if
	:: self.view.child[LEFT] == PENDING -> buildLeftStore(self.parentStore); self.isBuilt[LEFT] = true
	:: else
	fi;
	self.isBuilt[RIGHT] = self.view.child[RIGHT] != 0
}

#ifdef NO_FENCE
#define isFenced false
#else
#define isFenced (self.phase == COMMITTED)
#endif

inline applyEntry() {
	if
	:: parentLog[self.appliedCount] == WRITE && !isFenced -> applyWrite()
	:: parentLog[self.appliedCount] == BEGIN && self.phase == SERVING -> self.phase = SPLITTING
	:: parentLog[self.appliedCount] == COMMIT && self.phase == SPLITTING -> applyCommit()
	:: parentLog[self.appliedCount] == ABORT && self.phase == SPLITTING -> decideOutcome(ABORTED)
	:: else
	fi;
	self.appliedCount++
}

inline resetParent() {
	self.appliedCount = 0; self.phase = SERVING;
	self.parentStore.counter = 0; self.parentStore.hasResult = false
}

/* A power loss drops the unsynced records, the parent's applied state and the stores of pending children. */
inline crashAndRestart() {
	do
	:: nempty(unsynced[id]) -> unsynced[id] ? _, _
	:: empty(unsynced[id]) -> break
	od;
	self.view.parent = self.disk.parent;
	self.view.child[LEFT] = self.disk.child[LEFT];
	self.view.child[RIGHT] = self.disk.child[RIGHT];
	self.view.hasChildEntry = self.disk.hasChildEntry;
	self.isBuilt[LEFT] = self.disk.child[LEFT] == DURABLE;
	self.isBuilt[RIGHT] = self.disk.child[RIGHT] == DURABLE;
	self.leftStore.counter = self.leftStore.counter * self.isBuilt[LEFT];
	self.leftStore.hasResult = self.leftStore.hasResult && self.isBuilt[LEFT];
	resetParent();
	check(no_half_built_child,
		self.disk.parent == 0 && self.disk.child[LEFT] != PENDING && self.disk.child[RIGHT] != PENDING ||
		self.disk.parent == FROZEN && hasCreatedChildren(id) ||
		self.disk.parent == DELETED && hasDurableChildren(self.disk))
}

/* A peer that has deleted the parent sends a snapshot of a child to a replica that is behind. */
#ifdef NO_CHILD_SNAPSHOT
#define canInstallSnapshot(peer, side) false
#else
#define canInstallSnapshot(peer, side) (self.view.child[side] == 0 && !hasParentLog(peer))
#endif

inline installSnapshot(peer, side) {
	if
	:: side == LEFT -> buildLeftStore(nodes[peer].leftStore)
	:: else
	fi;
	self.isBuilt[side] = true;
	appendRecord(MARK_DURABLE, side)
}

#ifdef EARLY_DELETE
#define areLocalChildrenSafe (self.view.parent == FROZEN)
#else
#define areLocalChildrenSafe hasDurableChildren(self.view)
#endif

#define hasHandedOver(n) (nodes[n].disk.parent == DELETED && hasDurableChildren(nodes[n].disk))
#define hasAborted(n) (nodes[n].phase == ABORTED && nodes[n].disk.parent == 0 && nodes[n].disk.child[LEFT] == 0 && nodes[n].disk.child[RIGHT] == 0)
#define isUnanimous(test) (test(0) && test(1) && test(2))

proctype RunNode(byte id; byte nextPeer; byte previousPeer) {
	mtype recordKind;
	bit recordSide, wasCommitted;
	do
	/* Any replica may be the leader, and it proposes from its own applied state, however stale. */
	:: d_step { canLeadParent && !isAcknowledged && attemptCount < MAX_PARENT_ATTEMPTS -> attemptCount++; proposeEntry(WRITE) }
	:: d_step { canLeadParent && self.phase == SERVING && !isBeginProposed -> isBeginProposed = true; proposeEntry(BEGIN) }
	:: d_step { canLeadParent && self.phase == SPLITTING && !isCommitProposed -> isCommitProposed = true; proposeEntry(COMMIT) }
	:: d_step { canLeadParent && self.phase == SPLITTING && !isAbortProposed -> isAbortProposed = true; proposeEntry(ABORT) }

	/* A frozen parent has its log through the commit entry. Another one needs a peer. */
	:: d_step { self.appliedCount < parentLogLength && (self.view.parent == FROZEN || self.view.parent == 0 && isParentLogAvailable) -> applyEntry() }
	:: d_step { !isAcknowledged && self.parentStore.hasResult ->
		check(no_lost_write, outcome != COMMITTED || cutoverCounter == 1);
		isAcknowledged = true }

	/* The client retries at the left child, whose entry shares the node's log. */
	:: d_step { self.isBuilt[LEFT] && !self.view.hasChildEntry && (!isAcknowledged || isChildWriteProposed) ->
		isChildWriteProposed = true;
		appendRecord(CHILD_ENTRY, LEFT) }
	:: d_step { self.isBuilt[LEFT] && self.view.hasChildEntry && isMajority(hasDurableEntry) && !isAcknowledged ->
		check(no_lost_write, self.leftStore.counter + !self.leftStore.hasResult >= 1);
		check(no_repeated_write, self.leftStore.counter + !self.leftStore.hasResult <= 1);
		isAcknowledged = true }

	:: d_step { self.isBuilt[LEFT] && self.view.child[LEFT] == PENDING -> appendRecord(MARK_DURABLE, LEFT) }
	:: d_step { self.isBuilt[RIGHT] && self.view.child[RIGHT] == PENDING -> appendRecord(MARK_DURABLE, RIGHT) }
	:: d_step { canInstallSnapshot(nextPeer, LEFT) -> installSnapshot(nextPeer, LEFT) }
	:: d_step { canInstallSnapshot(nextPeer, RIGHT) -> installSnapshot(nextPeer, RIGHT) }
	:: d_step { canInstallSnapshot(previousPeer, LEFT) -> installSnapshot(previousPeer, LEFT) }
	:: d_step { canInstallSnapshot(previousPeer, RIGHT) -> installSnapshot(previousPeer, RIGHT) }
	:: d_step { self.view.parent != DELETED && areLocalChildrenSafe && isMajority(hasCreatedChildren) ->
		appendRecord(DELETE_PARENT, 0);
		resetParent() }

	:: d_step { nempty(unsynced[id]) -> syncRecord() }
	od
}

proctype CrashNode(byte id) {
	do
	:: d_step { id < CRASHING_NODE_COUNT -> crashAndRestart() }
	od
}

init {
	atomic {
		nodes[0].phase = SERVING; nodes[1].phase = SERVING; nodes[2].phase = SERVING;
		run RunNode(0, 1, 2); run RunNode(1, 2, 0); run RunNode(2, 0, 1);
		run CrashNode(0); run CrashNode(1); run CrashNode(2)
	}
	/* Runs without a crash are finite, so each ends with no RunNode able to step. */
	atomic {
		!enabled(1) && !enabled(2) && !enabled(3) ->
		check(split_ends, isAcknowledged && (isUnanimous(hasHandedOver) || isUnanimous(hasAborted)))
	}
}

/*
 * One split of a shard with three replicas: begin, commit or abort, handover to
 * CHILD_COUNT children, and deletion of the parent. README.md lists the abstractions.
 *
 * Each of these macros removes one safeguard, and must cause a violation:
 * NO_FENCE, NO_ATOMIC_ACTIVATION, NO_RETRY_TABLE, RECREATE_CHILD, EARLY_DELETE,
 * DELETE_AFTER_TWO_CHILDREN, NO_CHILD_SNAPSHOT.
 */

#define NODE_COUNT 3
#ifndef CRASHING_NODE_COUNT
#define CRASHING_NODE_COUNT 1 /* these crash any number of times; the others sync at once */
#endif
#ifndef MAX_PARENT_ATTEMPTS
#define MAX_PARENT_ATTEMPTS 1 /* the client may also retry at the child; with 0, it writes nothing */
#endif
#ifndef CHILD_COUNT
#define CHILD_COUNT 2
#endif

mtype = {
	/* Entries of the parent's log. */
	WRITE, BEGIN, COMMIT, ABORT,
	/* Phases of the parent's state machine. */
	SERVING, SPLITTING, COMMITTED, ABORTED,
	/* States of the parent in a node's catalog. 0 is a live one. */
	FROZEN, DELETED,
	/* Records of a node's shared log. */
	ACTIVATE, FREEZE_PARENT, CREATE_CHILDREN, MARK_DURABLE, CHILD_ENTRY, DELETE_PARENT
};

/* The rows: one counter in the first child's range, and the retry table of one increment. */
typedef Store { byte counter; bit hasResult };

/*
 * A set of children is a bit mask. Those other than FIRST_CHILD hold no row and
 * are interchangeable, so a step that could take any of them takes the lowest.
 */
#define FIRST_CHILD 1
#define ALL_CHILDREN ((1 << CHILD_COUNT) - 1)
#define getFirst(children) ((children) & FIRST_CHILD)
#define getLowestOther(children) ((children) & ~FIRST_CHILD & -((children) & ~FIRST_CHILD))

/* The result of replaying a node's shared log. */
typedef Catalog { mtype parent; byte pending; byte durable; bit hasChildEntry };
#define getAbsent(catalog) (ALL_CHILDREN & ~(catalog.pending | catalog.durable))

typedef Node {
	Catalog view;      /* includes unsynced records */
	Catalog disk;      /* synced records only */
	byte appliedCount; /* of the parent's entries */
	mtype phase;
	Store parentStore;
	Store firstStore;  /* as of the cutover */
	byte built         /* the children that have a store */
};

Node nodes[NODE_COUNT];
chan unsynced[NODE_COUNT] = [2 * CHILD_COUNT + 5] of { mtype, byte };

mtype parentLog[MAX_PARENT_ATTEMPTS + 3]; /* committed entries */
byte parentLogLength;
byte attemptCount;
bit isBeginProposed, isCommitProposed, isAbortProposed, isChildWriteProposed;

/* History, for the properties only. */
bit isAcknowledged;
bit isChildWritable;  /* some replica of the first child has had a store */
byte handoverLength;  /* parentLogLength at that moment */
mtype outcome;        /* COMMITTED or ABORTED, once any replica has decided */
byte cutoverCounter;  /* the parent's counter at the commit entry */

#define self nodes[id]
#define isMajority(test) (test(0) + test(1) + test(2) >= 2)
#define hasDurableEntry(n) nodes[n].disk.hasChildEntry
#define hasCreatedChildren(n) (getAbsent(nodes[n].disk) == 0)
#define hasParentLog(n) (nodes[n].disk.parent != DELETED)
#define hasDurableChildren(catalog) (catalog.durable == ALL_CHILDREN)
#define canLeadParent (self.view.parent == 0 && isMajority(hasParentLog))
#define isParentLogAvailable (hasParentLog((id + 1) % NODE_COUNT) || hasParentLog((id + 2) % NODE_COUNT))

/* A violation is reported under the property's name. */
#define check(property, condition) if :: !(condition) -> assert(property) :: else fi
bit one_writable_owner, no_lost_write, no_repeated_write, no_half_built_child, one_outcome, split_ends;

inline createChildren(catalog, created) {
#ifdef RECREATE_CHILD
	catalog.durable = 0; catalog.hasChildEntry = false;
#endif
	catalog.pending = catalog.pending | created & ~catalog.durable
}

inline applyRecord(catalog, kind, children) {
	if
	:: kind == ACTIVATE -> catalog.parent = FROZEN; createChildren(catalog, ALL_CHILDREN)
	:: kind == FREEZE_PARENT -> catalog.parent = FROZEN
	:: kind == CREATE_CHILDREN -> createChildren(catalog, children)
	:: kind == MARK_DURABLE -> catalog.durable = catalog.durable | children; catalog.pending = catalog.pending & ~children
	:: kind == CHILD_ENTRY -> catalog.hasChildEntry = true
	:: kind == DELETE_PARENT -> catalog.parent = DELETED
	fi
}

inline syncRecord() {
	unsynced[id] ? recordKind, recordChildren;
	wasCommitted = isMajority(hasDurableEntry);
	applyRecord(self.disk, recordKind, recordChildren);
	check(no_lost_write, !wasCommitted || isMajority(hasDurableEntry));
	recordKind = 0; recordChildren = 0; wasCommitted = 0
}

inline appendRecord(newKind, newChildren) {
	recordChildren = newChildren;
	applyRecord(self.view, newKind, recordChildren);
	unsynced[id] ! newKind, recordChildren;
	recordChildren = 0;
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

inline buildFirstStore(source) {
	self.firstStore.counter = source.counter;
#ifndef NO_RETRY_TABLE
	self.firstStore.hasResult = source.hasResult;
#endif
	check(no_half_built_child, self.firstStore.counter == cutoverCounter);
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
		appendRecord(FREEZE_PARENT, 0); appendRecord(CREATE_CHILDREN, FIRST_CHILD); appendRecord(CREATE_CHILDREN, ALL_CHILDREN)
#else
		appendRecord(ACTIVATE, 0)
#endif
	:: else
	fi;
	if
	:: getFirst(self.view.pending) -> buildFirstStore(self.parentStore)
	:: else
	fi;
	self.built = self.built | self.view.pending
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
	self.view.pending = self.disk.pending;
	self.view.durable = self.disk.durable;
	self.view.hasChildEntry = self.disk.hasChildEntry;
	self.built = self.disk.durable;
	self.firstStore.counter = self.firstStore.counter * getFirst(self.built);
	self.firstStore.hasResult = self.firstStore.hasResult && getFirst(self.built);
	resetParent();
	check(no_half_built_child,
		self.disk.parent == 0 && self.disk.pending == 0 ||
		self.disk.parent == FROZEN && hasCreatedChildren(id) ||
		self.disk.parent == DELETED && hasDurableChildren(self.disk))
}

/* A peer that has deleted the parent sends a snapshot of a child to a replica that is behind. */
#ifdef NO_CHILD_SNAPSHOT
#define canInstallSnapshot(peer, child) false
#else
#define canInstallSnapshot(peer, child) (child != 0 && !hasParentLog(peer))
#endif

inline installSnapshot(peer, child) {
	if
	:: child == FIRST_CHILD -> buildFirstStore(nodes[peer].firstStore)
	:: else
	fi;
	self.built = self.built | child;
	appendRecord(MARK_DURABLE, child)
}

#ifdef EARLY_DELETE
#define areLocalChildrenSafe (self.view.parent == FROZEN)
#elif defined(DELETE_AFTER_TWO_CHILDREN)
#define areLocalChildrenSafe ((self.view.durable & 3) == 3)
#else
#define areLocalChildrenSafe hasDurableChildren(self.view)
#endif

#define hasHandedOver(n) (nodes[n].disk.parent == DELETED && hasDurableChildren(nodes[n].disk))
#define hasAborted(n) (nodes[n].phase == ABORTED && nodes[n].disk.parent == 0 && getAbsent(nodes[n].disk) == ALL_CHILDREN)
#define isUnanimous(test) (test(0) && test(1) && test(2))

#define flushChild(child) d_step { child != 0 -> appendRecord(MARK_DURABLE, child) }
#define receiveChild(peer, child) d_step { canInstallSnapshot(peer, child) -> installSnapshot(peer, child) }

proctype RunNode(byte id; byte nextPeer; byte previousPeer) {
	mtype recordKind;
	byte recordChildren;
	bit wasCommitted;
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

	/* The client retries at the first child, whose entry shares the node's log. */
	:: d_step { getFirst(self.built) && !self.view.hasChildEntry && (!isAcknowledged || isChildWriteProposed) ->
		isChildWriteProposed = true;
		appendRecord(CHILD_ENTRY, 0) }
	:: d_step { getFirst(self.built) && self.view.hasChildEntry && isMajority(hasDurableEntry) && !isAcknowledged ->
		check(no_lost_write, self.firstStore.counter + !self.firstStore.hasResult >= 1);
		check(no_repeated_write, self.firstStore.counter + !self.firstStore.hasResult <= 1);
		isAcknowledged = true }

	:: flushChild(getFirst(self.built & self.view.pending))
	:: flushChild(getLowestOther(self.built & self.view.pending))
	:: receiveChild(nextPeer, getFirst(getAbsent(self.view)))
	:: receiveChild(nextPeer, getLowestOther(getAbsent(self.view)))
	:: receiveChild(previousPeer, getFirst(getAbsent(self.view)))
	:: receiveChild(previousPeer, getLowestOther(getAbsent(self.view)))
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
		isAcknowledged = MAX_PARENT_ATTEMPTS == 0;
		run RunNode(0, 1, 2); run RunNode(1, 2, 0); run RunNode(2, 0, 1);
		run CrashNode(0); run CrashNode(1); run CrashNode(2)
	}
	/* Runs without a crash are finite, so each ends with no RunNode able to step. */
	atomic {
		!enabled(1) && !enabled(2) && !enabled(3) ->
		check(split_ends, isAcknowledged && (isUnanimous(hasHandedOver) || isUnanimous(hasAborted)))
	}
}

/*
 * One attempt with an intent in a watched partition, whose home may not answer. A later write to that partition
 * passes the intent once it has settled, and the watch then reports the attempt first, if it has committed.
 * Each shard's time may be MAX_CLOCK_ERROR from the true time, anew at each reading. README.md lists the abstractions.
 *
 * Each of these macros removes one safeguard, and must cause a violation:
 * NO_COMMIT_DEADLINE, LATE_ABORT_NOT_LOGGED, NO_READ_WAIT, NO_CLOCK_MARGIN, COUNTER_PASSES_INTENT.
 */

/* Times are in units of 100 ms. */
#define COMMIT_TIMEOUT 10
#define MAX_COMMIT_READ_DELAY 3
#ifdef NO_CLOCK_MARGIN
#define CLOCK_MARGIN 0
#else
#define CLOCK_MARGIN 2
#endif
#define CORRECT_CLOCK_ERROR 1
#ifndef MAX_CLOCK_ERROR
#define MAX_CLOCK_ERROR CORRECT_CLOCK_ERROR
#endif
#define START_TIME MAX_CLOCK_ERROR
#define END_TIME (START_TIME + COMMIT_TIMEOUT + MAX_COMMIT_READ_DELAY + 5 + 2 * MAX_CLOCK_ERROR)

byte now = START_TIME;

/* The watched partition. */
byte commitDeadline;
bit hasIntent, isPassed;

/* The home. A commit is evaluated, and replicated any time later. */
mtype = { evaluated, committed, aborted };
mtype decision;
byte evaluationTime;
bit isAbortSent;

/* The counter that the attempt and a later checkout increment, and the values that they return. */
byte counter, attemptValue, laterValue;

bool events_in_order = true, atomic_commit = true, exact_values = true;

/* followsPassedWrite means that a client has seen the passing write, and then missed or preceded the attempt in its home. */
bit followsPassedWrite;

#ifdef NO_COMMIT_DEADLINE
#define isLate(time) false
#else
#define isLate(time) (time > commitDeadline)
#endif
#ifdef NO_READ_WAIT
#define readsWait false
#else
#define readsWait (decision == evaluated && now >= evaluationTime + MAX_COMMIT_READ_DELAY)
#endif

inline readClock() {
	time = now - MAX_CLOCK_ERROR;
	do
	:: time < now + MAX_CLOCK_ERROR -> time++
	:: break
	od
}

inline checkProperties() {
	/* Wrong clocks may reorder events, but must change no value and tear no attempt. */
	events_in_order = !(decision == committed && followsPassedWrite) || MAX_CLOCK_ERROR > CORRECT_CLOCK_ERROR;
	atomic_commit = !(isAbortSent && decision == committed);
	exact_values = decision != committed || !laterValue || attemptValue != laterValue && (!followsPassedWrite || attemptValue > laterValue);
	assert(atomic_commit);
	assert(exact_values);
	assert(events_in_order);
	time = 0
}

active proctype runShards() {
	byte time;
	atomic {
		readClock();
		commitDeadline = time + COMMIT_TIMEOUT;
		hasIntent = true;
#ifdef COUNTER_PASSES_INTENT
		attemptValue = counter + 1;
#endif
		time = 0
	}
end:
	do
	:: now < END_TIME -> now++
	/* The commit may arrive at any time, and more than once. The home's time can fall between two of those. */
	:: atomic { !decision ->
		readClock();
		if
		:: isLate(time) ->
			isAbortSent = true;
#ifndef LATE_ABORT_NOT_LOGGED
			decision = aborted
#endif
		:: else ->
			decision = evaluated;
			evaluationTime = now;
#ifndef COUNTER_PASSES_INTENT
			counter++;
			attemptValue = counter
#endif
		fi;
		checkProperties() }
	:: atomic { decision == evaluated -> decision = committed; checkProperties() }
	:: atomic { hasIntent && (decision == committed || isAbortSent) -> hasIntent = false }
	:: atomic { hasIntent && !isPassed ->
		readClock();
		isPassed = time > commitDeadline + MAX_COMMIT_READ_DELAY + CLOCK_MARGIN;
		time = 0 }
	/* The caller of the passing write then reads in the home, or writes what the commit will read. */
	:: atomic { isPassed && !followsPassedWrite && decision != committed && !readsWait -> followsPassedWrite = true; checkProperties() }
#ifdef COUNTER_PASSES_INTENT
	/* The counter is in the partition of the intent, and the passing write increments it. */
	:: atomic { isPassed && !laterValue && !followsPassedWrite -> laterValue = 2; checkProperties() }
#else
	/* The counter is in the home, whose log answers in order. */
	:: atomic { !laterValue && decision != evaluated && !followsPassedWrite -> counter++; laterValue = counter; checkProperties() }
#endif
	od
}

/*
 * One hold with a TTL, on three voters, whose leader 0 may have been frozen
 * together with its clocks. A stale entry starts the TTL in the past.
 *
 * By default, pings confirm the time before the entry exists. With ONE_ROUND_TRIP=1,
 * which is not built, a follower refuses a stale entry, and the leader logs
 * the entry only once a follower has. See journal/rounds.md.
 */
#ifndef ONE_ROUND_TRIP
#define ONE_ROUND_TRIP 0
#endif

bool is_stale, is_proposed, has_acknowledgement, is_answered, is_term_over;
bool has_entry[3];
bool no_early_expiry = true, no_lost_hold = true;

active proctype run_leader() {
	if
	:: is_stale = true
	:: skip
	fi;
#if !ONE_ROUND_TRIP && !defined(NO_CONFIRMATION)
	is_stale = false;
#endif
	is_proposed = true;
#if ONE_ROUND_TRIP && !defined(LEADER_LOGS_AT_ONCE)
end_unconfirmed:
	has_acknowledgement;
#endif
#ifdef ANSWER_BEFORE_LEADER_SYNC
	is_answered = !is_term_over;
#endif
end_deposed:
	atomic { !is_term_over -> has_entry[0] = true };
end_uncommitted:
	atomic { has_acknowledgement -> is_answered = true }
}

active [2] proctype run_follower() {
end_refused:
	atomic { is_proposed && !is_term_over && !(ONE_ROUND_TRIP && is_stale) -> has_entry[_pid] = true };
	has_acknowledgement = true
}

/* Of any two voters, the one with the longer log wins the next term, and commits its log. */
active proctype elect_leader() {
	bool is_committed;
	atomic {
		is_term_over = true;
		if
		:: is_committed = has_entry[0] || has_entry[1]
		:: is_committed = has_entry[0] || has_entry[2]
		:: is_committed = has_entry[1] || has_entry[2]
		fi
	};
	no_early_expiry = !(is_committed && is_stale);
	assert(no_early_expiry);
	no_lost_hold = is_committed || !is_answered;
	assert(no_lost_hold)
}

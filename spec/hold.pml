/*
 * One hold with a TTL. Its leader, voter 0, may have been frozen together with its clocks, and its
 * entry is then stale: it starts the TTL before the request. A majority of the clocks is correct.
 * Messages take any time, so a follower cannot tell a late entry from a stale one.
 *
 * By default, a round of pings after the request confirms the time before the entry exists.
 * The macros replace that round. None is built; see journal/time-confirmation.md.
 */
#ifndef VOTER_COUNT
#define VOTER_COUNT 3
#endif
/* A follower refuses an entry whose time is behind its clock, and the leader logs it only once a follower has. */
#ifndef ONE_ROUND_TRIP
#define ONE_ROUND_TRIP 0
#endif
/* The number of followers that may have slow clocks beside a frozen leader. */
#define SLOW_FOLLOWER_COUNT (VOTER_COUNT / 2 - 1)

/* A log holds nothing, the first entry, or a replacement with the same term and index. */
mtype = { first, replacement };
mtype logged[VOTER_COUNT];
mtype proposed;

bool is_stale, is_verified, is_answered, is_term_over;
byte logged_count, refusal_count;
bool no_early_expiry = true, no_lost_hold = true, logs_match = true, no_election_without_fault = true;

active proctype run_leader() {
	atomic {
		if
		:: is_stale = true
		:: skip
		fi;
#if defined(RECENT_READING)
		/* A reply that arrives after the request was read before it, and may have waited through the freeze. */
		if
		:: is_stale = false
		:: skip
		fi;
#elif !ONE_ROUND_TRIP && !defined(NO_CONFIRMATION) && !defined(ACKNOWLEDGEMENT_CONFIRMS)
		is_stale = false;
#endif
		proposed = first
	};
#if ONE_ROUND_TRIP && !defined(LEADER_LOGS_AT_ONCE)
end_unverified:
	if
	:: is_verified
	/* The entry can neither be verified nor stay, and a silent follower may hold it. */
	:: atomic { refusal_count > 0 ->
#if defined(REPLACE_IN_TERM)
		proposed = replacement
#else
#if defined(FORBID_ELECTION_WITHOUT_FAULT)
		no_election_without_fault = is_stale || refusal_count < VOTER_COUNT - 1;
		assert(no_election_without_fault);
#endif
		goto end_deposed_without_entry
#endif
	}
	fi;
#endif
#ifdef ANSWER_BEFORE_LEADER_SYNC
	is_answered = !is_term_over;
#endif
end_deposed:
	atomic { !is_term_over -> logged[0] = proposed; logged_count++ };
end_uncommitted:
	atomic { logged_count > VOTER_COUNT / 2 ->
#ifdef ACKNOWLEDGEMENT_CONFIRMS
		/* The acknowledgements carry clocks, and the leader answers no write whose time they contradict. */
		is_answered = !is_stale
#else
		is_answered = true
#endif
	};
end_deposed_without_entry:
	skip
}

active [VOTER_COUNT - 1] proctype run_follower() {
	bool has_refused;
end_idle:
	do
	:: atomic { proposed != 0 && !is_term_over && (!has_refused || proposed == replacement) ->
		if
		:: !ONE_ROUND_TRIP || proposed == replacement || !is_stale || _pid <= SLOW_FOLLOWER_COUNT ->
			logged[_pid] = proposed;
			logged_count++;
			is_verified = logged_count >= VOTER_COUNT / 2;
			break
		/* The entry is stale, or was delayed by more than the margin of its TTL. */
		:: ONE_ROUND_TRIP && proposed == first ->
			has_refused = true;
			refusal_count++
		fi
	}
	od
}

/* Of any majority, a voter with the longest log wins the next term, and commits its log. */
active proctype elect_leader() {
	byte voter, vote_count;
	mtype committed;
	atomic {
		is_term_over = true;
		for (voter : 0 .. VOTER_COUNT - 1) {
			if
			:: vote_count++;
				logs_match = committed == 0 || logged[voter] == 0 || committed == logged[voter];
				assert(logs_match);
				committed = (committed == 0 -> logged[voter] : committed)
			:: voter - vote_count < VOTER_COUNT / 2
			fi
		};
		no_early_expiry = !(committed == first && is_stale);
		assert(no_early_expiry);
		no_lost_hold = committed != 0 || !is_answered;
		assert(no_lost_hold)
	}
}

#!/usr/bin/env bash
# Verifies each model exhaustively, and that each safeguard is needed.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

# Usage: run_verifier OPTIMIZATION [MACRO...]. Writes the file report.
run_verifier() {
	local optimization=$1
	shift
	# -o2 keeps the variables that name the properties.
	spin -o2 "${@/#/-D}" -a "$model" >/dev/null
	gcc "$optimization" -w -DSAFETY -DNOREDUCE -o pan pan.c
	./pan -n -w23 >report
}

exit_with_report() {
	cat report
	echo "spec: $1" >&2
	exit 1
}

# Usage: expect_violation MACRO PROPERTY_PATTERN
expect_violation() {
	run_verifier -O1 "$1" "${parameters[@]}"
	local violation
	violation=$(grep -oE "violated ($2)" report) || exit_with_report "expected $1 to violate $2"
	echo "spec: $1 $violation, as expected"
}

# Usage: verify_model FILE [NAME=VALUE...]. Later calls of expect_violation use the same model and parameters.
verify_model() {
	model=$model_directory/$1
	parameters=("${@:2}")
	run_verifier -O2 "${parameters[@]}"
	grep -q 'errors: 0$' report || exit_with_report "the model violates a property"
	if grep -qE 'Search not completed|max search depth too small' report; then
		exit_with_report "the search was incomplete"
	fi
	echo "spec: $*: all properties hold in $(awk '/states, stored/ { print $1 }' report) states"
}

verify_model split.pml
expect_violation NO_FENCE 'one_writable_owner|no_lost_write'
expect_violation NO_ATOMIC_ACTIVATION no_half_built_child
expect_violation NO_RETRY_TABLE no_repeated_write
expect_violation RECREATE_CHILD no_lost_write
expect_violation EARLY_DELETE 'no_half_built_child|split_ends'
expect_violation NO_CHILD_SNAPSHOT split_ends

verify_model split.pml CHILD_COUNT=5 MAX_PARENT_ATTEMPTS=0
expect_violation DELETE_AFTER_TWO_CHILDREN 'no_half_built_child|split_ends'

verify_model lineage.pml
expect_violation FREEZING_IS_DURABILITY no_lost_replica
expect_violation FROZEN_CHILD_RELEASES_PARENT no_lost_replica
expect_violation TRUNCATE_PENDING_LOG no_lost_replica
expect_violation DELETE_BEFORE_SYNC no_lost_replica
expect_violation REBUILD_ONE_GENERATION lineage_ends
expect_violation ABANDON_ONE_GENERATION lineage_ends

verify_model merge.pml
expect_violation COMMIT_WITHOUT_CLAIM merge_ends
expect_violation RELEASE_ON_TIMER merge_ends
expect_violation ABORT_KEEPS_GENERATION merge_ends
expect_violation BUILD_FROM_ONE_FREEZE 'one_writable_owner|no_lost_write'
expect_violation RETIRE_AFTER_ONE_CHILD merge_ends

verify_model transactions.pml
expect_violation ABORT_NOT_LOGGED 'whole_reads|whole_backups'
expect_violation ABORT_FORGOTTEN_EARLY 'whole_reads|whole_backups'
expect_violation COMMIT_FORGOTTEN_EARLY 'whole_reads|whole_backups'
expect_violation NO_VERSION_CHECK 'exactly_once|whole_backups'
expect_violation NO_STORED_RESULT exactly_once
expect_violation SPLIT_DROPS_DECISIONS 'whole_reads|whole_backups'
expect_violation SPLIT_DROPS_INTENTS whole_reads
expect_violation NO_SWEEPER all_reclaimed

verify_model recovered_home.pml
expect_violation NO_LOST_MARK exactly_once
expect_violation EPOCH_OF_FENCE exactly_once
expect_violation NO_EPOCH new_key_accepted

verify_model deadline.pml
expect_violation NO_COMMIT_DEADLINE events_in_order
expect_violation LATE_ABORT_NOT_LOGGED atomic_commit
expect_violation NO_READ_WAIT events_in_order
expect_violation NO_CLOCK_MARGIN events_in_order

verify_model deadline.pml MAX_CLOCK_ERROR=10
expect_violation COUNTER_PASSES_INTENT exact_values

verify_model hold.pml VOTER_COUNT=5
verify_model hold.pml
expect_violation NO_CONFIRMATION no_early_expiry
expect_violation RECENT_READING no_early_expiry
expect_violation ACKNOWLEDGEMENT_CONFIRMS no_early_expiry

verify_model hold.pml ONE_ROUND_TRIP=1
expect_violation LEADER_LOGS_AT_ONCE no_early_expiry
expect_violation ANSWER_BEFORE_LEADER_SYNC no_lost_hold
expect_violation VOTER_COUNT=5 no_early_expiry
expect_violation REPLACE_IN_TERM logs_match
expect_violation FORBID_ELECTION_WITHOUT_FAULT no_election_without_fault

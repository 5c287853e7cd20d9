#!/usr/bin/env bash
# Overloads one shard of a busy cluster, with automation frozen. See docs/benchmark.md.
# Without CAPACITY, a closed loop measures that. Arguments go to the sale's drivers.
# Exits with 1 if a limit is missed, and with 2 if the run could not be set up.
set -uo pipefail

# CAPACITY is in requests a second, of which LOAD_FACTOR times as many are offered for OVERLOAD_SECONDS.
: "${CAPACITY:=0}" "${LOAD_FACTOR:=2}" "${MIN_GOODPUT_SHARE:=0.9}" "${OVERLOAD_SECONDS:=300}" "${CALLER_COUNT:=6000}"
# An operator splits the shard SPLIT_DELAY seconds into the overload, if that is set.
: "${SPLIT_DELAY:=}" "${SALE_MIB:=256}" "${PRELOAD_SECONDS:=40}" "${SURGE_AT:=3}"
DURATION=$((SURGE_AT + OVERLOAD_SECONDS + 5))
# shellcheck source=bench/fleet/local_fleet.sh
source "$(dirname "$0")/local_fleet.sh"

# Of eleven requests in the default mix, ten are writes, which --rate counts.
load_arguments=(--rate $((LOAD_FACTOR * CAPACITY * 10 / 11 / DRIVER_COUNT)))
((CAPACITY > 0)) || load_arguments=(--callers $((CALLER_COUNT / DRIVER_COUNT)))
start_cluster
start_drivers "${load_arguments[@]}" --surge-end $((SURGE_AT + OVERLOAD_SECONDS))s "$@"
split_seconds=0
if [[ -n $SPLIT_DELAY ]]; then
	shard_id=$("$SPLITKV" shard list --output json | jq -er '.shards[-1].route.shard.id') || fail_setup "splitkv shard list"
	sleep_until "$SURGE_AT + $SPLIT_DELAY"
	split_start=$EPOCHREALTIME
	run_command shard split "$shard_id"
	split_seconds=$(jq -n "$EPOCHREALTIME - $split_start")
fi
wait "${driver_process_ids[@]}" 2>/dev/null
jq --slurp --raw-output --from-file "$(dirname "$0")/overload_report.jq" --argjson driver_count $((DRIVER_COUNT + 1)) \
	--argjson surge_at "$SURGE_AT" --argjson surge_end $((SURGE_AT + OVERLOAD_SECONDS)) --argjson split_seconds "$split_seconds" \
	--argjson capacity "$CAPACITY" --argjson min_share "$MIN_GOODPUT_SHARE" "${result_paths[@]}"

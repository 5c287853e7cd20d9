#!/usr/bin/env bash
# Runs an unprepared on-sale on a busy cluster of one-core nodes, on this machine. See docs/benchmark.md.
# Exits with 1 if a limit is missed, and with 2 if the run could not be set up.
set -uo pipefail

: "${SALE_RATE:=60000}" "${SALE_MIB:=2048}"
: "${PRELOAD_SECONDS:=55}" "${SURGE_AT:=15}" "${DURATION:=60}"
# FREEZE=1 keeps automation off. KILL is "leader" or "gateway", KILL_DELAY seconds into the surge.
: "${FREEZE:=}" "${KILL:=}" "${KILL_DELAY:=1}"
# The limits on each second's p99 apply from RELIEF_SECONDS into the surge. MIN_GOODPUT applies to each of its seconds.
[[ -z $KILL ]] || : "${MAX_SALE_MS:=2000}" "${MAX_BACKGROUND_MS:=2000}"
: "${MAX_SALE_MS:=1000}" "${MAX_BACKGROUND_MS:=250}" "${RELIEF_SECONDS:=0}" "${MIN_GOODPUT:=0}"
# shellcheck source=bench/fleet/local_fleet.sh
source "$(dirname "$0")/local_fleet.sh"

# The gateway is a node without a replica of the sale's shard, which is the last shard.
find_killed_index() {
	"$SPLITKV" shard list --output json | jq -e --arg role "$KILL" --argjson base_port "$BASE_PORT" --argjson node_count "$NODE_COUNT" '
		.shards[-1].route | .leader_node_id as $leader | (.addresses | map(split(":")[1] | tonumber - $base_port)) as $indexes
		| if $role == "leader" then $indexes[.shard.replicas | map(.node_id) | index($leader)] else ([range($node_count)] - $indexes)[0] end'
}

[[ $KILL =~ ^(leader|gateway|)$ ]] || fail_setup "KILL is '$KILL'; expected leader or gateway"
start_cluster
start_drivers --rate $((SALE_RATE / DRIVER_COUNT))
sleep_until 0
[[ -n $FREEZE ]] || run_command cluster unfreeze
if [[ -n $KILL ]]; then
	sleep_until $((SURGE_AT - 1))
	killed_index=$(find_killed_index) || fail_setup "the sale's shard has no $KILL"
	sleep_until "$SURGE_AT + $KILL_DELAY"
	kill -KILL "${node_process_ids[killed_index]}"
fi
wait "${driver_process_ids[@]}" 2>/dev/null
"$SPLITKV" cluster events --limit 8192 >"$OUTPUT_DIRECTORY/events.txt"
jq --slurp --raw-output --from-file "$(dirname "$0")/surge_report.jq" --argjson driver_count $((DRIVER_COUNT + 1)) \
	--argjson surge_at "$SURGE_AT" --argjson relief_seconds "$RELIEF_SECONDS" --argjson min_goodput "$MIN_GOODPUT" \
	--argjson max_sale_ms "$MAX_SALE_MS" --argjson max_background_ms "$MAX_BACKGROUND_MS" "${result_paths[@]}"

#!/usr/bin/env bash
# Runs one machine's part of the fleet benchmark, and exits when that part has ended. See docs/benchmark.md.
# Every machine needs the same values of these variables, and a clock within about 100 ms of the others'.
set -euo pipefail

usage="usage: NODES=HOST:PORT,... START_TIME=UNIX_SECONDS $0 node INDEX | operator | driver INDEX
       $0 report DRIVER_JSON..."

: "${SPLITKV:=splitkv}" "${DATA_DIRECTORY:=${TMPDIR:-/tmp}}" "${OUTPUT_DIRECTORY:=.}"
# The totals are divided among the drivers, and the drivers among the sales.
: "${SALE_COUNT:=1}" "${DRIVER_COUNT:=16}" "${CLIENT_COUNT:=5000}" "${BASE_RATE:=2000}" "${SALE_RATE:=60000}" "${SALE_MIB:=2048}"
: "${BACKGROUND_SHARD_COUNT:=128}" "${BACKGROUND_RATE:=2000}" "${BACKGROUND_MIB:=256}"
# Seconds from START_TIME, before which the preload must have ended. A kill time of 0 means no kill.
# The first sale's leader is killed inside its split, or at KILL_LEADER_BY if no split has begun. Its zone follows.
: "${SURGE_AT:=30}" "${DURATION:=300}" "${KILL_LEADER_BY:=120}" "${KILL_ZONE_AT:=210}"
# With 1, a killed node's machine sends no reset either, as after a power cut. That needs root.
: "${SILENT_KILL:=0}"
# From this second on, two busy loops on each core take two thirds of the CPU of one of the first sale's followers. 0 means never.
: "${COMPETE_AT:=0}"
read -ra node_arguments <<<"${NODE_ARGUMENTS:-}"
read -ra driver_arguments <<<"${DRIVER_ARGUMENTS:-}"
zone_count=3
# Nodes outlive the load by this many seconds, in which the drivers check every row.
: "${CHECK_SECONDS:=240}"

exit_with_usage() {
	printf '%s\n%s\n' "$1" "$usage" >&2
	exit 3
}

require_index() {
	[[ $1 =~ ^(0|[1-9][0-9]*)$ ]] && (($1 < $2)) || exit_with_usage "INDEX is '$1'; expected 0 to $(($2 - 1))"
}

read_settings() {
	[[ -n ${NODES:-} && ${START_TIME:-} =~ ^[0-9]+$ ]] || exit_with_usage "NODES is '${NODES:-}' and START_TIME is '${START_TIME:-}'"
	((START_TIME > EPOCHSECONDS)) || exit_with_usage "START_TIME is $START_TIME, which has passed"
	((BACKGROUND_SHARD_COUNT % DRIVER_COUNT == 0)) ||
		exit_with_usage "BACKGROUND_SHARD_COUNT is $BACKGROUND_SHARD_COUNT; expected a multiple of DRIVER_COUNT, $DRIVER_COUNT"
	((DRIVER_COUNT % SALE_COUNT == 0)) || exit_with_usage "SALE_COUNT is $SALE_COUNT; expected a divisor of DRIVER_COUNT, $DRIVER_COUNT"
	IFS=, read -ra addresses <<<"$NODES"
	shards_per_driver=$((BACKGROUND_SHARD_COUNT / DRIVER_COUNT))
	export SPLITKV_ENDPOINTS=$NODES
	mkdir -p "$OUTPUT_DIRECTORY"
}

get_seconds_until() { echo $((START_TIME + $1 > EPOCHSECONDS ? START_TIME + $1 - EPOCHSECONDS : 0)); }

# The machines start in any order.
retry_until_start() {
	local output
	until output=$("$@" 2>&1); do
		((EPOCHSECONDS < START_TIME)) || { echo "$output" >&2 && return 1; }
		sleep 1
	done
}

get_key_prefix() { printf 'sale%03d' "$1"; }

get_sale_leader_index() {
	"$SPLITKV" shard list --output json --endpoints "$1" | jq --exit-status --arg nodes "$NODES" '.shards[0].route
		| .leader_node_id as $leader | .addresses[.shard.replicas | map(.node_id) | index($leader)] as $address
		| $nodes | split(",") | index($address)'
}

get_sale_follower_index() {
	"$SPLITKV" shard list --output json --endpoints "$1" | jq --exit-status --arg nodes "$NODES" '.shards[0].route
		| .leader_node_id as $leader | .addresses[.shard.replicas | map(.node_id != $leader) | index(true)] as $address
		| $nodes | split(",") | index($address)'
}

start_competing_processes() {
	local core
	for core in $(seq 0 $(($(nproc) - 1))); do
		taskset --cpu-list "$core" sh -c 'while :; do :; done' &
		taskset --cpu-list "$core" sh -c 'while :; do :; done' &
	done
}

change_blackhole_rules() { ip rule "$1" sport "$2" blackhole && ip rule "$1" dport "$2" blackhole; }

sleep_until() { sleep "$(get_seconds_until "$1")" & wait $!; }

run_node() {
	local index=$1 end=$((DURATION + CHECK_SECONDS)) log=$OUTPUT_DIRECTORY/node$1.log process_id leader_index
	require_index "$index" ${#addresses[@]}
	node_directory=$(mktemp -d "$DATA_DIRECTORY/splitkv-fleet-XXXXXX")
	trap 'kill $(jobs -pr) 2>/dev/null || true; wait; rm -rf "$node_directory"; [[ -z ${silent_port:-} ]] || change_blackhole_rules del "$silent_port"' EXIT
	"$SPLITKV" node start --data-dir "$node_directory" --listen "${addresses[index]}" --join "$NODES" \
		--machine "machine$index" --zone "zone$((index % zone_count))" "${node_arguments[@]}" 2>"$log" &
	process_id=$!
	if ((COMPETE_AT > 0)); then
		sleep_until "$COMPETE_AT"
		if ((index == $(get_sale_follower_index "${addresses[index]}"))); then
			echo "node $index shares its cores with competing processes" >&2
			start_competing_processes
		fi
	fi
	sleep_until $((SURGE_AT - 2))
	leader_index=$(get_sale_leader_index "${addresses[index]}")
	if ((KILL_LEADER_BY > 0 && index == leader_index)); then
		grep --quiet 'split began' < <(timeout "$(get_seconds_until "$KILL_LEADER_BY")" tail --lines 0 --follow --pid "$process_id" "$log") || true
	elif ((KILL_ZONE_AT > 0 && index % zone_count == leader_index % zone_count)); then
		sleep_until "$KILL_ZONE_AT"
	else
		sleep_until "$end"
	fi
	kill -STOP "$process_id" || { echo "node $index exited early; see $log" >&2 && return 1; }
	if ((SILENT_KILL)); then
		silent_port=${addresses[index]##*:}
		change_blackhole_rules add "$silent_port"
	fi
	{ kill -KILL "$process_id" && wait "$process_id"; } 2>/dev/null || true
	sleep_until "$end"
}

# The drivers of a sale share one shard. Each background shard starts at its own key prefix.
run_operator() {
	local driver number split_keys=()
	for ((driver = 0; driver < DRIVER_COUNT; driver++)); do
		((driver == 0 || driver % (DRIVER_COUNT / SALE_COUNT) != 0)) || split_keys+=(--split-keys "$(get_key_prefix $driver)")
		for ((number = 1; number <= shards_per_driver; number++)); do
			split_keys+=(--split-keys "$(printf '~%s/%03d/' "$(get_key_prefix $driver)" $number)")
		done
	done
	retry_until_start "$SPLITKV" cluster init "${split_keys[@]}"
	sleep "$(get_seconds_until "$DURATION")"
	"$SPLITKV" cluster events --limit 8192 >"$OUTPUT_DIRECTORY/events.txt"
}

run_driver() {
	local index=$1
	require_index "$index" "$DRIVER_COUNT"
	retry_until_start "$SPLITKV" cluster status --wait
	exec "$SPLITKV" bench onsale --output json --no-split --key-prefix "$(get_key_prefix "$index")" \
		--start-at "$(date -u -d "@$START_TIME" +%FT%TZ)" --surge-at "${SURGE_AT}s" --duration "${DURATION}s" \
		--connections $(((CLIENT_COUNT + index) / DRIVER_COUNT)) --shard-size $((SALE_MIB * 1024 / DRIVER_COUNT))KiB \
		--base-rate $((BASE_RATE / DRIVER_COUNT)) --rate $((SALE_RATE / DRIVER_COUNT)) \
		--background-shards "$shards_per_driver" --background-rate "$BACKGROUND_RATE" --background-shard-size "${BACKGROUND_MIB}MiB" \
		"${driver_arguments[@]}" >"$OUTPUT_DIRECTORY/driver$index.json" 2>"$OUTPUT_DIRECTORY/driver$index.log"
}

case ${1:-} in
node | driver | operator)
	read_settings
	"run_$1" "${2:-}"
	;;
report)
	(($# - 1 == DRIVER_COUNT)) || exit_with_usage "got $(($# - 1)) files; expected DRIVER_COUNT, $DRIVER_COUNT"
	jq --slurp --argjson driver_count "$DRIVER_COUNT" --from-file "$(dirname "$0")/report.jq" "${@:2}"
	;;
*) exit_with_usage "the role is '${1:-}'" ;;
esac

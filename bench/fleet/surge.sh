#!/usr/bin/env bash
# Runs an unprepared on-sale on a busy cluster of one-core nodes, on this machine. See docs/benchmark.md.
# Exits with 1 if a limit is missed, and with 2 if the run could not be set up.
set -uo pipefail

: "${SPLITKV:=splitkv}" "${BASE_PORT:=7400}" "${OUTPUT_DIRECTORY:=$(mktemp -d)}" "${NODE_COUNT:=18}"
# One process would reach its limit on open files, so the sale's totals are divided among several drivers.
: "${DRIVER_COUNT:=8}" "${CLIENT_COUNT:=5000}" "${BASE_RATE:=2000}" "${SALE_RATE:=60000}" "${SALE_MIB:=2048}"
: "${BACKGROUND_SHARD_COUNT:=64}" "${BACKGROUND_RATE:=1000}" "${BACKGROUND_MIB:=16}" "${BACKGROUND_CORE_COUNT:=3}"
: "${PRELOAD_SECONDS:=55}" "${SURGE_AT:=15}" "${DURATION:=60}"
# TLS=1 uses mutual TLS, and FREEZE=1 keeps automation off. KILL is "leader" or "gateway", KILL_DELAY seconds into the surge.
: "${TLS:=}" "${FREEZE:=}" "${KILL:=}" "${KILL_DELAY:=1}"
# The limits on each second's p99 apply from RELIEF_SECONDS into the surge. MIN_GOODPUT applies to each of its seconds.
[[ -z $KILL ]] || : "${MAX_SALE_MS:=2000}" "${MAX_BACKGROUND_MS:=2000}"
: "${MAX_SALE_MS:=1000}" "${MAX_BACKGROUND_MS:=250}" "${RELIEF_SECONDS:=0}" "${MIN_GOODPUT:=0}"

fail_setup() {
	echo "setup failed: $1" >&2
	exit 2
}

run_command() { "$SPLITKV" "$@" >>"$OUTPUT_DIRECTORY/commands.log" 2>&1 || fail_setup "splitkv $1 $2; see $OUTPUT_DIRECTORY/commands.log"; }

sleep_until() { sleep "$(jq -n "[$start_time + $1 - now, 0] | max")"; }

join_with_commas() (IFS=, && echo "$*")

create_certificates() {
	local certs=$data_directory/certs
	run_command cert create-ca --certs-dir "$certs"
	run_command cert create-node 127.0.0.1 --certs-dir "$certs"
	run_command cert create-client bench --role admin --certs-dir "$certs"
	export SPLITKV_CACERT=$certs/ca.crt SPLITKV_CERT=$certs/client.bench.crt SPLITKV_KEY=$certs/client.bench.key
	node_arguments+=(--certs-dir "$certs")
}

start_cluster() {
	SPLITKV_ENDPOINTS=$(seq -s, -f 127.0.0.1:%g "$BASE_PORT" $((BASE_PORT + NODE_COUNT - 1)))
	export SPLITKV_ENDPOINTS
	for ((index = 0; index < NODE_COUNT; index++)); do
		taskset -c "${cores[index]}" "$SPLITKV" node start --data-dir "$data_directory/$index" --listen 127.0.0.1:$((BASE_PORT + index)) \
			--machine "machine$index" --zone "zone$((index % 3))" --join "$SPLITKV_ENDPOINTS" "${node_arguments[@]}" 2>"$OUTPUT_DIRECTORY/node$index.log" &
		node_process_ids+=($!)
	done
	sleep 2
	run_command cluster init --split-keys "$(seq -s, -f background/%03g/ 1 $((BACKGROUND_SHARD_COUNT - 1))),sale"
	run_command cluster freeze
}

# start_driver NAME CORES ARGUMENT...
start_driver() {
	GOMAXPROCS=3 taskset -c "$2" "$SPLITKV" bench onsale --output json --no-split --key-prefix "$1" --start-at "$(date -u -d "@$start_time" +%FT%TZ)" \
		--surge-at "${SURGE_AT}s" --duration "${DURATION}s" "${@:3}" >"$OUTPUT_DIRECTORY/$1.json" 2>"$OUTPUT_DIRECTORY/$1.log" &
	driver_process_ids+=($!) result_paths+=("$OUTPUT_DIRECTORY/$1.json")
}

# The gateway is a node without a replica of the sale's shard, which is the last shard.
find_killed_index() {
	"$SPLITKV" shard list --output json | jq -e --arg role "$KILL" --argjson base_port "$BASE_PORT" --argjson node_count "$NODE_COUNT" '
		.shards[-1].route | .leader_node_id as $leader | (.addresses | map(split(":")[1] | tonumber - $base_port)) as $indexes
		| if $role == "leader" then $indexes[.shard.replicas | map(.node_id) | index($leader)] else ([range($node_count)] - $indexes)[0] end'
}

[[ $KILL =~ ^(leader|gateway|)$ ]] || fail_setup "KILL is '$KILL'; expected leader or gateway"
read -ra cores < <(jq -Rr 'select(startswith("Cpus_allowed_list:")) | [scan("[0-9][0-9-]*") | split("-") | map(tonumber) | range(first; last + 1)] | join(" ")' /proc/self/status)
((${#cores[@]} > NODE_COUNT + BACKGROUND_CORE_COUNT)) ||
	fail_setup "${#cores[@]} cores are allowed; expected more than NODE_COUNT + BACKGROUND_CORE_COUNT, $((NODE_COUNT + BACKGROUND_CORE_COUNT))"
ulimit -n "$(ulimit -Hn)"
mkdir -p "$OUTPUT_DIRECTORY"
echo "Logs and results are in $OUTPUT_DIRECTORY" >&2
data_directory=$(mktemp -d) node_arguments=(--memory-limit 3GiB) node_process_ids=() driver_process_ids=() result_paths=()
trap '{ kill -KILL $(jobs -pr); wait; } 2>/dev/null; rm -rf "$data_directory"' EXIT

[[ -z $TLS ]] || create_certificates
start_cluster
start_time=$((EPOCHSECONDS + PRELOAD_SECONDS))
start_driver background "$(join_with_commas "${cores[@]:NODE_COUNT:BACKGROUND_CORE_COUNT}")" --onsales "$BACKGROUND_SHARD_COUNT" \
	--shard-size "${BACKGROUND_MIB}MiB" --base-rate "$BACKGROUND_RATE" --rate "$BACKGROUND_RATE" --connections 16
for ((index = 0; index < DRIVER_COUNT; index++)); do
	start_driver "sale$index" "$(join_with_commas "${cores[@]:NODE_COUNT+BACKGROUND_CORE_COUNT}")" --shard-size $((SALE_MIB * 1024 / DRIVER_COUNT))KiB \
		--base-rate $((BASE_RATE / DRIVER_COUNT)) --rate $((SALE_RATE / DRIVER_COUNT)) --connections $(((CLIENT_COUNT + index) / DRIVER_COUNT))
done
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

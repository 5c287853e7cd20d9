# shellcheck shell=bash
# A busy cluster of one-core nodes on this machine, and its drivers. The script that sources
# this file sets SALE_MIB, PRELOAD_SECONDS, SURGE_AT and DURATION first. TLS=1 uses mutual TLS.

: "${SPLITKV:=splitkv}" "${BASE_PORT:=7400}" "${OUTPUT_DIRECTORY:=$(mktemp -d)}" "${NODE_COUNT:=18}" "${TLS:=}"
# One process would reach its limit on open files, so the sale's totals are divided among several drivers.
: "${DRIVER_COUNT:=8}" "${CLIENT_COUNT:=5000}" "${BASE_RATE:=2000}"
: "${BACKGROUND_SHARD_COUNT:=64}" "${BACKGROUND_RATE:=1000}" "${BACKGROUND_MIB:=16}" "${BACKGROUND_CORE_COUNT:=3}"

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
	[[ -z $TLS ]] || create_certificates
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

# start_drivers ARGUMENT... passes the arguments to each of the sale's drivers, which run SALE_SPLITKV if that is set.
start_drivers() {
	start_time=$((EPOCHSECONDS + PRELOAD_SECONDS))
	start_driver background "$(join_with_commas "${cores[@]:NODE_COUNT:BACKGROUND_CORE_COUNT}")" --onsales "$BACKGROUND_SHARD_COUNT" \
		--shard-size "${BACKGROUND_MIB}MiB" --base-rate "$BACKGROUND_RATE" --rate "$BACKGROUND_RATE" --connections 16
	for ((index = 0; index < DRIVER_COUNT; index++)); do
		SPLITKV=${SALE_SPLITKV:-$SPLITKV} start_driver "sale$index" "$(join_with_commas "${cores[@]:NODE_COUNT+BACKGROUND_CORE_COUNT}")" \
			--shard-size $((SALE_MIB * 1024 / DRIVER_COUNT))KiB --base-rate $((BASE_RATE / DRIVER_COUNT)) --connections $(((CLIENT_COUNT + index) / DRIVER_COUNT)) "$@"
	done
}

read -ra cores < <(jq -Rr 'select(startswith("Cpus_allowed_list:")) | [scan("[0-9][0-9-]*") | split("-") | map(tonumber) | range(first; last + 1)] | join(" ")' /proc/self/status)
((${#cores[@]} > NODE_COUNT + BACKGROUND_CORE_COUNT)) ||
	fail_setup "${#cores[@]} cores are allowed; expected more than NODE_COUNT + BACKGROUND_CORE_COUNT, $((NODE_COUNT + BACKGROUND_CORE_COUNT))"
ulimit -n "$(ulimit -Hn)"
mkdir -p "$OUTPUT_DIRECTORY"
echo "Logs and results are in $OUTPUT_DIRECTORY" >&2
data_directory=$(mktemp -d) node_arguments=(--memory-limit 3GiB) node_process_ids=() driver_process_ids=() result_paths=()
trap '{ kill -KILL $(jobs -pr); wait; } 2>/dev/null; rm -rf "$data_directory"' EXIT

#!/usr/bin/env bash
# Runs one driver's part of a load on a large running cluster, or combines the drivers' results. See bench/README.md.
# Every driver needs the same values of these variables, and a clock within about 100 ms of the others'.
set -euo pipefail

usage="usage: SPLITKV_ENDPOINTS=HOST:PORT,... START_TIME=UNIX_SECONDS $0 driver INDEX
       $0 report RESULT_JSON..."

: "${SPLITKV:=splitkv}" "${OUTPUT_DIRECTORY:=.}"
# RATE is the total over all shards. Each of the first SALE_COUNT drivers adds one on-sale, which splits.
: "${DRIVER_COUNT:=30}" "${RATE:=500000}" "${SALE_COUNT:=30}" "${SALE_RATE:=5000}" "${SALE_CLIENT_COUNT:=64}"
# Seconds from START_TIME, before which the sales' preloads must have ended.
# Until FULL_RATE_AT, the load is a tenth of RATE: a new client sends through one gateway until it has dialed the leaders.
: "${FULL_RATE_AT:=15}" "${SURGE_AT:=30}" "${SPLIT_AT:=35}" "${DURATION:=120}"

run_driver() {
	local index=$1 digits=0123456789abcdefghijklmnopqrstuvwxyz sale_process_id='' status=0
	mkdir -p "$OUTPUT_DIRECTORY"
	if ((index < SALE_COUNT)); then
		# The first two characters put each sale into another of the shards of `cluster init --shards`.
		"$SPLITKV" bench onsale --output json --key-prefix "${digits:index%36:1}${digits:index/36:1}sale$START_TIME" \
			--start-at "$(date -u -d "@$START_TIME" +%FT%TZ)" --surge-at "${SURGE_AT}s" --split-at "${SPLIT_AT}s" \
			--duration "${DURATION}s" --connections "$SALE_CLIENT_COUNT" --shard-size 4MiB --base-rate 50 --rate "$SALE_RATE" \
			>"$OUTPUT_DIRECTORY/sale$index.json" 2>"$OUTPUT_DIRECTORY/sale$index.log" &
		sale_process_id=$!
	fi
	sleep $((START_TIME > EPOCHSECONDS ? START_TIME - EPOCHSECONDS : 0))
	"$SPLITKV" bench spread --output json --rate $((RATE / DRIVER_COUNT / 10)) --duration "${DURATION}s" \
		--surge-rate $((RATE / DRIVER_COUNT)) --surge-at "${FULL_RATE_AT}s" --surge-duration $((DURATION - FULL_RATE_AT))s \
		>"$OUTPUT_DIRECTORY/spread$index.json" 2>"$OUTPUT_DIRECTORY/spread$index.log" || status=$?
	[[ -z $sale_process_id ]] || wait "$sale_process_id"
	return $status
}

if [[ ${1:-} == driver && ${2:-} =~ ^(0|[1-9][0-9]*)$ && ${START_TIME:-} =~ ^[0-9]+$ ]]; then
	run_driver "$2"
elif [[ ${1:-} == report && $# -gt 1 ]]; then
	jq --slurp --argjson result_count $((DRIVER_COUNT + SALE_COUNT)) --from-file "$(dirname "$0")/scale_report.jq" "${@:2}"
else
	echo "$usage" >&2
	exit 3
fi

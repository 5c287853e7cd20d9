#!/usr/bin/env bash
# Runs every role of run.sh on this machine, by default with a small load, and prints the report.
set -euo pipefail
run=$(dirname "$0")/run.sh

set -a
: "${NODE_COUNT:=6}" "${BASE_PORT:=7400}" "${PRELOAD_SECONDS:=10}" "${OUTPUT_DIRECTORY:=$(mktemp -d)}"
: "${DRIVER_COUNT:=2}" "${CLIENT_COUNT:=100}" "${BASE_RATE:=200}" "${SALE_RATE:=2000}" "${SALE_MIB:=8}"
: "${BACKGROUND_SHARD_COUNT:=8}" "${BACKGROUND_RATE:=50}" "${BACKGROUND_MIB:=1}"
: "${SURGE_AT:=3}" "${DURATION:=15}" "${KILL_LEADER_BY:=7}" "${KILL_ZONE_AT:=11}" "${CHECK_SECONDS:=10}"
NODES=$(seq -s, -f 127.0.0.1:%g "$BASE_PORT" $((BASE_PORT + NODE_COUNT - 1)))
START_TIME=$((EPOCHSECONDS + PRELOAD_SECONDS))
set +a

echo "Logs and results are in $OUTPUT_DIRECTORY" >&2
trap 'kill $(jobs -pr) 2>/dev/null || true; wait' EXIT
for ((index = 0; index < NODE_COUNT; index++)); do
	"$run" node $index &
done
"$run" operator &
process_ids=($!)
for ((index = 0; index < DRIVER_COUNT; index++)); do
	"$run" driver $index &
	process_ids+=($!)
done
for process_id in "${process_ids[@]}"; do
	wait "$process_id"
done
"$run" report "$OUTPUT_DIRECTORY"/driver*.json

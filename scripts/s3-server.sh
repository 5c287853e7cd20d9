#!/usr/bin/env bash
# Usage: TEST_S3_ADDRESS=127.0.0.1:PORT scripts/s3-server.sh DATA_DIRECTORY
# Runs SeaweedFS (`weed`) on loopback, for the tests that run with the same TEST_S3_ADDRESS.
# It also takes the next three ports, the four that are 10,000 higher, and sockets in /tmp that are named after those.
set -euo pipefail
port=${TEST_S3_ADDRESS#127.0.0.1:}
mkdir -p "$1"
cd "$1"
cat >identities.json <<'JSON'
{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
  "credentials": [{"accessKey": "test-access-key", "secretKey": "test-secret-key"}]}]}
JSON
exec weed -logtostderr server -dir "$PWD" -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false -master.peers none \
	-master.port $((port + 1)) -volume.port $((port + 2)) -filer.port $((port + 3)) \
	-s3 -s3.port "$port" -s3.port.iceberg 0 -s3.config identities.json \
	-filer.localSocket "$PWD/filer.sock" -s3.localSocket "$PWD/s3.sock" \
	-master.volumeSizeLimitMB 1024 -volume.max 64 -volume.minFreeSpace 0 -volume.preStopSeconds 0

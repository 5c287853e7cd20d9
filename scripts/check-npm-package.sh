#!/usr/bin/env bash
# Installs the TypeScript client from `npm pack` outside the checkout. There it type-checks and runs
# the program of docs/typescript.md, and runs the Node.js example. Needs `npm ci` in clients/typescript.
set -euo pipefail
checkout=$(cd "$(dirname "$0")/.." && pwd)
project=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$project"' EXIT

go -C "$checkout" build -o "$project/splitkv" ./cmd/splitkv
env -C "$checkout/clients/typescript" npm pack --silent --pack-destination "$project"
cd "$project"
./splitkv cluster start --base-port 0 >cluster.log &

echo '{"private": true, "type": "module"}' >package.json
npm install --silent --ignore-scripts --no-audit --no-fund --prefer-offline ./finchline-splitkv-*.tgz @types/node@20
timeout 60 bash -c 'until grep -q SPLITKV_CLUSTER_ID cluster.log; do sleep 0.1; done'
endpoints=$(sed -n 's/.*SPLITKV_ENDPOINTS=//p' cluster.log)

# shellcheck disable=SC2016 # The backticks are Markdown.
sed -n '/^```ts$/,/^```$/{/^```/d;p}' "$checkout/docs/typescript.md" | sed "s/127.0.0.1:7400/${endpoints%%,*}/" >manual.ts
"$checkout/clients/typescript/node_modules/.bin/tsc" --strict --module nodenext --target es2022 --types node manual.ts
timeout 60 node manual.js
cp "$checkout/examples/nodejs/hold-seats.js" .
timeout 60 node hold-seats.js "$endpoints" cart-1 r1s1 r1s2
node -e 'require("@finchline/splitkv").Client.name'

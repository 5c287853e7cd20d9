#!/usr/bin/env bash
# Builds a release archive and its checksum, and prints the archive's path.
# Usage: [GOOS=linux GOARCH=arm64] scripts/build-release.sh [OUTPUT_DIRECTORY]
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/dist}"
output_directory=$(cd "${1:-$repository/dist}" && pwd)
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
cd "$repository"

CGO_ENABLED=0 go build -trimpath -buildvcs=true -o "$staging/splitkv" ./cmd/splitkv
# The toolchain stamps the version that `splitkv --version` prints.
version=$(go version -m "$staging/splitkv" | awk '$1 == "mod" { print $3 }')
name=splitkv-$version-$(go env GOOS)-$(go env GOARCH)
mkdir "$staging/$name"
mv "$staging/splitkv" "$staging/$name"
git ls-files -z README.md CHANGELOG.md 'LICENSE*' docs deploy 'api/*.proto' | xargs -0 cp --parents -t "$staging/$name"

# Fixed order, owners and times make the archive reproducible.
tar -C "$staging" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$(git log -1 --format=%ct)" -c "$name" |
	gzip -n >"$output_directory/$name.tar.gz"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"

#!/usr/bin/env bash
# Checks both ways to install: `go install` of the last commit from this
# repository's git URL, and the release archive. Each binary must run the demo
# outside the checkout.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
module=$(cd "$repository" && go list -m)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

echo "==> go install"
# The copy gives even a detached HEAD a branch, which `go install` needs to find it.
git init -q --bare --initial-branch main remote.git
git -C "$repository" push -q "$work_directory/remote.git" HEAD:refs/heads/main
GOBIN=$work_directory/bin GOPRIVATE=$module GIT_ALLOW_PROTOCOL=file \
	GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$work_directory/remote.git.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
	go install "$module/cmd/splitkv@$(git -C "$repository" rev-parse HEAD)"
bin/splitkv --version
bin/splitkv demo

echo "==> release archive"
archive=$("$repository/scripts/build-release.sh" "$work_directory")
sha256sum --check "$archive.sha256"
tar -xzf "$archive"
"${archive%.tar.gz}/splitkv" --version
"${archive%.tar.gz}/splitkv" demo

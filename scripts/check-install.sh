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
# `go install` needs a branch with its whole history, which a detached or shallow checkout lacks.
git init -q --initial-branch main remote
git -C "$repository" archive HEAD | tar -x -C remote
git -C remote add --all --force
git -C remote -c user.name=check-install -c user.email= commit -q --no-gpg-sign --no-verify -m "Copy the last commit"
GOBIN=$work_directory/bin GOPRIVATE=$module GIT_ALLOW_PROTOCOL=file \
	GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$work_directory/remote.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
	go install "$module/cmd/splitkv@$(git -C remote rev-parse HEAD)"
bin/splitkv --version
bin/splitkv demo

echo "==> release archive"
archive=$("$repository/scripts/build-release.sh" "$work_directory")
sha256sum --check "$archive.sha256"
tar -xzf "$archive"
"${archive%.tar.gz}/splitkv" --version
"${archive%.tar.gz}/splitkv" demo

#!/usr/bin/env bash
# Shows that the simulation's tests can fail. Each patch in this directory
# seeds one bug, and its "Test:" line names the test that must catch it. The
# script applies each patch alone to a temporary copy of the tree.
#
# Usage: test/mutations/run.sh [--compile-only] [PATCH...]
set -euo pipefail

is_compile_only=false
if [[ ${1-} == --compile-only ]]; then
	is_compile_only=true
	shift
fi

root=$(cd "$(dirname "$0")/../.." && pwd)
if (($# == 0)); then
	set -- "$root"/test/mutations/*.patch
fi
if $is_compile_only && (($# > 1)); then
	printf '%s\0' "$@" | xargs -0 -n 1 -P "$((($(nproc) + 1) / 2))" "$0" --compile-only
	exit
fi
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -R "$root"/{go.mod,go.sum,api,client,internal,test} "$copy"
output=$copy/output

get_test_name() { sed -n 's/^Test: //p' "$1"; }

# With -trimpath, the build cache does not depend on the copy's path.
build_tests() { go -C "$copy" test -trimpath -vet=off -c -o simulation.test ./test/simulation; }

run_tests() { "$copy/simulation.test" -test.timeout 5m -test.run "^($1)\$" >"$output" 2>&1; }

if $is_compile_only; then
	echo "compiling $(basename "$1" .patch)"
	git -C "$copy" apply <"$1"
	go -C "$copy" build -trimpath ./test/simulation
	exit
fi

build_tests
if ! run_tests "$(for patch in "$@"; do get_test_name "$patch"; done | paste -sd '|')"; then
	cat "$output"
	echo "the tests fail without a patch" >&2
	exit 1
fi

uncaught_count=0
for patch in "$@"; do
	test_name=$(get_test_name "$patch")
	git -C "$copy" apply <"$patch"
	build_tests
	if run_tests "$test_name"; then
		echo "SURVIVED $(basename "$patch" .patch): $test_name passes"
		uncaught_count=$((uncaught_count + 1))
	else
		echo "caught   $(basename "$patch" .patch): $test_name"
		grep -a -m 1 -E 'Error:|panic:|seed [0-9]+ at' "$output" | tr -s '\t ' ' ' | cut -c 1-160 | sed 's/^/        /' || true
	fi
	git -C "$copy" apply --reverse <"$patch"
done
((uncaught_count == 0))

#!/usr/bin/env bash
# Regenerates every .pb.go file, with the tool versions that wrote the checked-in ones.
set -euo pipefail
cd "$(dirname "$0")/.."
GOBIN=$(mktemp -d)
trap 'rm -rf "$GOBIN"' EXIT
export GOBIN PATH=$GOBIN:$PATH

go install github.com/bufbuild/buf/cmd/buf@v1.73.0
go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
go install github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
buf generate

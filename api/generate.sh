#!/bin/sh
# Regenerates the Go code of every .proto file below this directory. Requires protoc.
set -eu
cd "$(dirname "$0")"
protoc --plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
  --plugin=protoc-gen-go-grpc="$(go tool -n protoc-gen-go-grpc)" \
  --go_out=paths=source_relative:. --go-grpc_out=paths=source_relative:. ./*/*.proto

#!/usr/bin/env bash
# Usage: measure-load.sh "TRACE_ARGUMENTS" "UP_ARGUMENTS" [LOAD_ARGUMENT...]
# Replays one trace against a new local cluster of fake workers. Requires "make build".
set -euo pipefail
bin=$(dirname "$0")/../bin
read -ra trace_arguments <<<"$1"
read -ra up_arguments <<<"$2"
directory=$(mktemp -d)

"$bin/playhead-bench" trace "${trace_arguments[@]}" >"$directory/trace.jsonl"
"$bin/playhead" up --data-dir "$directory" --listen 127.0.0.1:0 --encoder fake "${up_arguments[@]}" >&2 &
launcher_pid=$!
trap 'kill "$launcher_pid"; wait; rm -rf "$directory"' EXIT
until [ -f "$directory/cluster.json" ]; do
  kill -0 "$launcher_pid"
  sleep 0.1
done
gateways=$(grep -oE '^ +"http://[^"]+' "$directory/cluster.json" | tr -d ' "' | paste -sd,)
"$bin/playhead-bench" load --gateway "$gateways" --trace "$directory/trace.jsonl" --report "$directory/report.json" "${@:3}"

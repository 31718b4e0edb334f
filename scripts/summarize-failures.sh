#!/usr/bin/env bash
# Usage: summarize-failures.sh RESULTS_DIRECTORY
# Prints the failed tests in the JSON files of gotestsum, and then the panic or signal of each test binary that has died.
set -euo pipefail
"$(dirname "$0")/install-programs.sh" jq
jq --raw-output 'select(.Action == "fail") | "Failed: \(.Package) \(.Test // "")"' "$1"/*.json
jq --slurp --join-output '
  map(select(.Package)) | group_by(.Package)[] | select(any(.Action == "fail" and .Test == null))
  | .[0].Package as $package | map(.Output // empty)
  | (map(test("^(panic: |fatal error: |signal: |SIG[A-Z]+: )")) | index(true)) as $start | select($start)
  | "The test binary of \($package) has died:\n", .[$start:$start + 40][]' "$1"/*.json

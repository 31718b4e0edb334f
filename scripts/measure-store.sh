#!/usr/bin/env bash
# Usage: measure-store.sh DIRECTORY [STAGE...]
# Fills five local store nodes with TITLES titles, and measures them under load and faults. See docs/cold-tier.md.
# The stages are fill, restarts, replacement, loss and moves, in this order; steady is load without faults.
# Each starts the nodes and stops them.
# shellcheck disable=SC2317 # The stages are called by name.
set -euo pipefail
: "${TITLES:=3000000}" "${DIGESTS_PER_SECOND:=25000}" "${ENCODED_MB_PER_SECOND:=10}" "${BASE_PORT:=14100}"
# Each of the stages restarts, replacement and steady has load for at least LOAD_SECONDS.
: "${LOAD_SECONDS:=610}" "${ABSENCE_SECONDS:=300}" "${MAX_UNPACKED_ENTRIES:=10000000}"
# Below 16 GB, 3 million manifests count as half of the capacity, and would move.
: "${CAPACITY:=20GB}"
work=$(realpath -m "$1") && shift
[ $# -gt 0 ] || set -- fill restarts replacement loss moves
cd "$(dirname "$0")/.."
stores=$(seq -s, -f '127.0.0.1:%g' $((BASE_PORT + 1)) $((BASE_PORT + 5)))
peers=$(for id in {1..5}; do echo "$id=127.0.0.1:$((BASE_PORT + id))"; done | paste -sd,)
step=("$work/index.test" -test.run NONE -test.benchtime 1x -scale-directory "$work" -scale-stores "$stores" -scale-titles "$TITLES")
read -ra store_flags <<<"${STORE_FLAGS:-}"
declare -A pids

start_nodes() {
  for id; do
    "$work/playhead" store --id "$id" --peers "$peers" --data-dir "$work/node-$id" --cold-tier "$work/tier" \
      --capacity "$CAPACITY" --max-unpacked-entries "$MAX_UNPACKED_ENTRIES" --cold-after "${cold_after:-24h}" \
      "${store_flags[@]}" --metrics-listen "127.0.0.1:$((BASE_PORT + 10 + id))" >>"$work/node-$id.log" 2>&1 &
    pids[$id]=$!
  done
}
stop_processes() { # SIGNAL NAME...
  for name in "${@:2}"; do kill "-$1" "${pids[$name]}" 2>/dev/null || true; done
  for name in "${@:2}"; do wait "${pids[$name]}" 2>/dev/null || true; unset "pids[$name]"; done
}
trap 'stop_processes KILL "${!pids[@]}"' EXIT
destroy_nodes() { stop_processes KILL "$@"; for id; do rm -rf "$work/node-$id"; done; }
run_playhead() { timeout "${COMMAND_TIMEOUT:-900}" "$work/playhead" "$@" --stores "$stores" >>"$work/commands.log" 2>&1; }
get_metric() { # NODE NAME
  (curl -sm 5 "http://127.0.0.1:$((BASE_PORT + 10 + $1))/metrics" || true) |
    awk -v name="$2" '$1 == name {value = $2} END {printf "%.0f\n", value}'
}
sum_metric() { for id in {1..5}; do get_metric "$id" "$1"; done | awk '{sum += $1} END {printf "%.0f\n", sum}'; }
count_unpacked() { get_metric 1 playhead_store_cold_unpacked_segments; }
wait_for_moves() { # REMAINING_COUNT
  local deadline=$((SECONDS + ${COMMAND_TIMEOUT:-900}))
  while [ "$(count_unpacked)" -gt "$1" ]; do [ "$SECONDS" -lt "$deadline" ] && sleep 0.2 || return; done
}
measure() { # LABEL COMMAND...
  local start_time=$EPOCHREALTIME outcome=
  "${@:2}" || { outcome=" FAILED" && exit_status=1; }
  seconds=$(awk "BEGIN {printf \"%.1f\", $EPOCHREALTIME - $start_time}")
  echo "$1: $seconds s$outcome${load_start:+ (at $((SECONDS - load_start)) s)}"
}
measure_purge() {
  echo >>"$work/purges"
  measure "purge $1" run_playhead purge --ids "$(printf 'archive~2Fd0000~2Ftitle-%08d.mp4' "$(wc -l <"$work/purges")")"
}
measure_health() { measure "healthy $1" run_playhead store wait; }
run_step() { "${step[@]}" -test.bench "$@" | sed -E '/^(goos:|goarch:|pkg:|cpu:|Benchmark|PASS)/d'; }
sample_nodes() {
  while sleep 10; do for id in {1..5}; do
    echo "$id $( (du -sb "$work/node-$id/consensus/index" 2>/dev/null || true) | awk '{size = $1} END {printf "%.0f", size}')" \
      "$(get_metric "$id" process_resident_memory_bytes) $(get_metric "$id" playhead_store_cold_unpacked_segments)"
  done; done
}
start_load() {
  echo >>"$work/loads"
  "${step[@]}" -test.bench ScaleLoad -scale-digests "$DIGESTS_PER_SECOND" -scale-encoded-mb "$ENCODED_MB_PER_SECOND" \
    -scale-first-segment $((60000 * $(wc -l <"$work/loads"))) >"$work/$stage-load.txt" 2>&1 &
  pids[load]=$! load_start=$SECONDS
  (trap - EXIT && sample_nodes >"$work/$stage-nodes.txt") &
  pids[sampler]=$!
}
sleep_until() { sleep $((load_start + $1 > SECONDS ? load_start + $1 - SECONDS : 0)); }
finish_load() {
  sleep_until "$LOAD_SECONDS"
  stop_processes TERM load sampler
  load_start=
  grep '^total: ' "$work/$stage-load.txt"
  grep -qx PASS "$work/$stage-load.txt" || { grep -m 2 'publish {' "$work/$stage-load.txt"; exit_status=1; }
  awk '/^interval/ {line = line " " $7} END {print "p99 in ms of each 10 s:" line}' "$work/$stage-load.txt"
  awk '$2 > index_bytes {index_bytes = $2} $3 > memory {memory = $3}
    $1 == 1 && ++count % 4 == 0 {line = line sprintf(" %.2f", $4 / 1e6)}
    END {printf "largest index %.2f GB, memory %.2f GB; million unpacked entries each 40 s:%s\n", index_bytes / 1e9, memory / 1e9, line}
  ' "$work/$stage-nodes.txt"
}

run_fill() {
  run_playhead store init && run_playhead store wait && sleep 2
  stop_processes TERM {1..5}
  measure "offline fill" run_step ScaleFill
  start_nodes {1..5}
  measure_health "after the first start, with a full audit"
  measure "moves of the real filled entries" wait_for_moves 0
  measure_purge "with the first scan of the filled shard files" # It also compacts the log, which lacks the fill.
  measure_purge "without load"
}
run_steady() {
  start_load
  sleep_until $((LOAD_SECONDS * 4 / 5))
  measure_purge "under load"
  finish_load
}
run_restarts() {
  start_load
  sleep_until $((LOAD_SECONDS / 10))
  measure_purge "under load"
  stop_processes KILL 2 && start_nodes 2
  measure_health "after a restart"
  measure_purge "after that restart"
  sleep_until $((LOAD_SECONDS / 4))
  stop_processes KILL 3 && sleep "$ABSENCE_SECONDS" && start_nodes 3
  measure_health "after an absence of $ABSENCE_SECONDS s"
  measure_purge "after that return"
  sleep_until $((LOAD_SECONDS * 19 / 20))
  measure_purge "under load"
  finish_load
}
run_replacement() {
  start_load
  sleep_until $((LOAD_SECONDS / 10))
  measure_purge "under load"
  stop_processes KILL 2 && start_nodes 2
  measure_health "after a restart"
  measure_purge "after that restart"
  destroy_nodes 4 && start_nodes 4
  measure_health "with an empty node"
  sleep_until $((LOAD_SECONDS * 19 / 20))
  measure_purge "under load"
  finish_load
}
run_loss() {
  destroy_nodes 2 5
  measure "check with two nodes destroyed" run_step ScaleCheck
  start_nodes 2 5
  measure_health "with two empty nodes, without load"
}
run_moves() {
  local first_count first_bytes
  stop_processes TERM {1..5}
  cold_after=1s start_nodes {1..5}
  until [ "$(sum_metric playhead_store_cold_moved_bytes_total)" -gt 0 ]; do sleep 0.1; done
  first_count=$(count_unpacked) first_bytes=$(sum_metric playhead_store_cold_moved_bytes_total)
  measure "moves of 95% of $first_count entries" wait_for_moves $((first_count / 20))
  awk "BEGIN {printf \"moved %d segments/s and %.0f MB/s, with %.0f s of CPU time\n\", ($first_count - $(count_unpacked)) / $seconds, \
    ($(sum_metric playhead_store_cold_moved_bytes_total) - $first_bytes) / $seconds / 1e6, $(sum_metric process_cpu_seconds_total)}"
  measure "check after the moves" run_step ScaleCheck
}

exit_status=0
[ "$1" != fill ] || mkdir "$work"
export CGO_ENABLED=0 # As in a release, whose block cache is in the Go heap.
go build -trimpath -o "$work/" ./cmd/playhead
go test -trimpath -c -o "$work/" ./internal/store/metadata/index
for stage; do
  echo "== $stage"
  start_nodes {1..5}
  [ "$stage" = fill ] || measure_health "after a start of all nodes"
  "run_$stage"
  stop_processes TERM {1..5}
done
exit $exit_status

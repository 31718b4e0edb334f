#!/usr/bin/env bash
# Usage: list-cores.sh FIRST END
# Divides the cores of this process into six parts, and prints those from part FIRST up to part END, for taskset.
# With fewer than six cores, parts overlap.
set -euo pipefail
mapfile -t cores < <(taskset --cpu-list --pid $$ | sed 's/.*: //; s/,/\n/g' | while IFS=- read -r low high; do seq "$low" "${high:-$low}"; done)
start=$((${#cores[@]} * $1 / 6))
count=$((${#cores[@]} * $2 / 6 - start))
IFS=,
echo "${cores[*]:start:count > 0 ? count : 1}"

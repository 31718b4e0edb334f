#!/usr/bin/env bash
# Usage: list-cores.sh HALF
# Prints the first (0) or second (1) half of the cores of this process, for taskset. A single core is in both.
set -euo pipefail
mapfile -t cores < <(taskset --cpu-list --pid $$ | sed 's/.*: //; s/,/\n/g' | while IFS=- read -r low high; do seq "$low" "${high:-$low}"; done)
start=$((${#cores[@]} * $1 / 2))
count=$((${#cores[@]} * ($1 + 1) / 2 - start))
IFS=,
echo "${cores[*]:start:count > 0 ? count : 1}"

#!/bin/bash
# Installs the packages and runs every test on real systems, each file in a lab of its own. Needs root.
#   tests/real/run.sh [FILE...]
# One lab runs for each two cores and 6 GiB, and no more than JOBS. ROLLCALL_LAB_LOGS keeps the logs there.
set -euo pipefail
files=()
for file in "$@"; do files+=("$(realpath -e "$file")"); done
cd "$(dirname "$0")/../.."
[ ${#files[@]} -gt 0 ] || files=(tests/real/*/test_*.py)
tests/real/install.sh
unset PYTHONDONTWRITEBYTECODE  # Or each of Rollcall's processes compiles the source again.

by_cores=${JOBS:-$(($(nproc) / 2))}
by_memory=$(awk '/^MemAvailable/ { print int($2 / 6 / 2^20) }' /proc/meminfo)
jobs=$((by_cores < by_memory ? by_cores : by_memory))
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

run_in_lab() {
    local output status=0
    # A cloud takes several cores while it starts and under two afterwards, so they start some seconds apart.
    if [[ $1 = */cloud/* ]]; then flock "$scratch/starting" sleep 4; fi
    echo "Starting $1"
    if [ -n "${ROLLCALL_LAB_LOGS:-}" ]; then ROLLCALL_LAB_LOGS+=/$(basename "$1" .py); fi
    output=$(tests/real/lab/enter.sh "${PYTHON:-.venv/bin/python}" -m pytest -v -x --tb=short --no-header \
        -p no:cacheprovider --timeout 2400 "$1" 2>&1) || status=1
    flock "$scratch/printing" cat <<<"$output"
    [ $status = 0 ] || echo "FAILED $1" >>"$scratch/failed"
    return $status
}
export -f run_in_lab
export scratch ROLLCALL_LAB_SHARED=$scratch/shared  # See lab/shared.py.
if ! printf '%s\0' "${files[@]}" | xargs -0 -n 1 -P $((jobs > 1 ? jobs : 1)) bash -c 'run_in_lab "$1"' lab; then
    cat "$scratch/failed" >&2
    exit 1
fi

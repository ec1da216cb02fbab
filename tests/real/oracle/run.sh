#!/bin/bash
# Runs the oracle on seeds FIRST to LAST, each on a cloud that the seed picks. Needs root.
#   tests/real/oracle/run.sh FIRST LAST
# JOBS labs run at once. ROLLCALL_LAB_LOGS keeps each seed's logs, dumps and repairs.
set -euo pipefail
first=${1:?names no first seed} last=${2:?names no last seed}
cd "$(dirname "$0")/../../.."
tests/real/install.sh
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
export ROLLCALL_LAB_SHARED=${ROLLCALL_LAB_SHARED:-$scratch}  # Each kind of cloud migrates its databases once.

run_seed() {
    local clouds=({2026.2,2026.1,2025.2,2025.1,zed}-{ovs,ovn}) cells=
    if (($1 % 11 < 3)); then cells=-cells; fi
    if [ -n "${ROLLCALL_LAB_LOGS:-}" ]; then ROLLCALL_LAB_LOGS+=/seed-$1; fi
    ROLLCALL_SEED=$1 tests/real/run.sh --clouds "${clouds[$1 % ${#clouds[@]}]}$cells" tests/real/cloud/oracle.py ||
        { echo "FAILED seed $1" >&2; return 1; }
}
export -f run_seed
seq "$first" "$last" | xargs -n 1 -P "${JOBS:-3}" bash -c 'run_seed "$1"' oracle

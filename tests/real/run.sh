#!/bin/bash
# Installs the packages and runs every test on real systems, each file in a lab of its own. Needs root.
#   tests/real/run.sh [--clouds "KIND..."] [FILE...]
# A cloud's kind is RELEASE-DRIVER[-cells], such as 2025.1-ovn. A file runs once on each kind that --clouds gives, or else
# that its line `# Clouds: KIND...` gives, or else on zed-ovs.
# One lab runs for each two cores and 6 GiB, and no more than JOBS. ROLLCALL_LAB_LOGS keeps the logs there.
set -euo pipefail
clouds=
if [ "${1:-}" = --clouds ]; then clouds=${2:?names no cloud} && shift 2; fi
files=()
for file in "$@"; do files+=("$(realpath -e "$file")"); done
cd "$(dirname "$0")/../.."
[ ${#files[@]} -gt 0 ] || files=(tests/real/{machines,cloud}/test_*.py)  # The quick ones tell of a failure sooner.
labs=()
for file in "${files[@]}"; do
    kinds=${clouds:-$(sed -n 's/^# Clouds: //p' "$file")}
    if [[ $file != */cloud/* ]]; then kinds=; fi
    for kind in $kinds; do
        [[ $kind =~ ^[^-]+-(ovs|ovn)(-cells)?$ ]] || { echo "$kind is no kind of cloud, such as 2025.1-ovn." >&2; exit 2; }
        labs+=("$file" "$kind")
    done
    [ -n "$kinds" ] || labs+=("$file" "")
done
tests/real/install.sh
unset PYTHONDONTWRITEBYTECODE  # Or each of Rollcall's processes compiles the source again.

by_cores=${JOBS:-$(($(nproc) / 2))}
by_memory=$(awk '/^MemAvailable/ { print int($2 / 6 / 2^20) }' /proc/meminfo)
jobs=$((by_cores < by_memory ? by_cores : by_memory))
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

run_in_lab() {
    local output status=0 name=$1${2:+ on $2}
    if [ -n "$2" ]; then
        # Here and not at the start, so that the other labs run meanwhile. No test sees a release but its own.
        tests/real/install.sh "${2%%-*}" || { echo "FAILED to install for $name" >>"$scratch/failed"; return 1; }
        export ROLLCALL_LAB_CLOUD=$2
    fi
    # A cloud takes several cores while it starts and under two afterwards, so they start some seconds apart.
    if [[ $1 = */cloud/* ]]; then flock "$scratch/starting" sleep 4; fi
    echo "Starting $name"
    if [ -n "${ROLLCALL_LAB_LOGS:-}" ]; then ROLLCALL_LAB_LOGS+=/$(basename "$1" .py)${2:+-$2}; fi
    output=$(tests/real/lab/enter.sh "${PYTHON:-.venv/bin/python}" -m pytest -v -x --tb=short --no-header \
        -p no:cacheprovider --timeout 2400 "$1" 2>&1) || status=1
    printf '%s\n' "Ended $name" "$output" | flock "$scratch/printing" cat  # It may be too long for an argument.
    [ $status = 0 ] || echo "FAILED $name" >>"$scratch/failed"
    return $status
}
export -f run_in_lab
export scratch ROLLCALL_LAB_SHARED=${ROLLCALL_LAB_SHARED:-$scratch/shared}  # See lab/shared.py.
if ! printf '%s\0' "${labs[@]}" | xargs -0 -n 2 -P $((jobs > 1 ? jobs : 1)) bash -c 'run_in_lab "$@"' lab; then
    cat "$scratch/failed" >&2
    exit 1
fi

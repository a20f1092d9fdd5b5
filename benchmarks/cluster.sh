#!/usr/bin/env bash
# Runs scenarios of the treasury workload, in order, on one new local cluster, and prints a line of JSON for each.
# Each scenario's log and timeline are written to OUTPUT_DIRECTORY. SCALE, 1 by default, sets the size of the data.
set -euo pipefail
if [ $# -lt 2 ]; then
  echo "usage: $0 OUTPUT_DIRECTORY {peak|faults|gateway-pause|snapshots|reconnect|restart|rate-N}..." >&2
  exit 2
fi
output_directory=$1
lockstep=$(dirname "${BASH_SOURCE[0]}")/../bin/lockstep
data_directory=$(mktemp -d)
load_options=(--warm-up 30s)
mkdir -p "$output_directory"
trap '"$lockstep" cluster stop --data-directory "$data_directory" >/dev/null; rm -r "$data_directory"' EXIT

get_options() {
  case $1 in
    peak) echo --duration 120s ;;
    faults)
      echo --duration 110s
      printf -- '--fault %s\n' pause:worker-0@3s+5s slow:worker-1@18s+5s pause:log-0@33s+4s slow:log-1@40s+4s \
        kill:log-2@47s+2s kill:leader@56s+2s kill:gateway-0@64s+2s kill:worker-0@74s+1s
      ;;
    gateway-pause) echo --duration 8s --fault pause:gateway-0@1s+4s ;;
    snapshots) echo --duration 8s --snapshots-at 1s ;;
    reconnect) echo --duration 42s --disconnect-at 1s ;;
    restart) echo --duration 45s --subscribers 1000 --fault kill:all@5s+0s ;;
    rate-*) echo --duration 25s --rate "${1#rate-}" ;;
    *) echo "unknown scenario=$1" >&2 && return 2 ;;
  esac
}

"$lockstep" cluster start --data-directory "$data_directory" >/dev/null
for scenario in "${@:2}"; do
  scenario_options=$(get_options "$scenario")
  printf '%s ' "$scenario"
  # shellcheck disable=SC2086 # The options are separate words.
  "$lockstep" bench --data-directory "$data_directory" --scale "${SCALE:-1}" "${load_options[@]}" $scenario_options \
    --timeline "$output_directory/$scenario.csv" --json 2>"$output_directory/$scenario.log"
  load_options=(--loaded --warm-up 9s)
done

#!/usr/bin/env bash
# Starts `cellmesh up` in a temporary folder, and prints what each cell costs while idle.
# Usage: scripts/idle_cost.sh PROGRAM [arguments for `up`]
set -euo pipefail
program=$1
shift
folder=$(mktemp -d)
touch "$folder/output"
started=$(date +%s%N)
"$program" up --dir "$folder/cells" "$@" >"$folder/output" &
up=$!
trap 'kill $up; wait; rm -rf "$folder"' EXIT
until grep -qx ready "$folder/output"; do
  kill -0 $up
  sleep 0.02
done
echo "ready after $((($(date +%s%N) - started) / 1000000)) ms"

cells() { awk '$3 ~ /^[0-9]+$/ {print $1, $3}' "$folder/output"; }
ticks() { awk '{print $14 + $15}' "/proc/$1/stat"; }
kilobytes() { awk -v field="$2:" '$1 == field {print $2}' "/proc/$1/smaps_rollup"; }
seconds=60
sleep 15
declare -A before
while read -r _ pid; do before[$pid]=$(ticks "$pid"); done < <(cells)
sleep $seconds
echo "cell rss_MB pss_MB disk_MB percent_of_a_core"
while read -r cell pid; do
  disk=$(du -sk "$folder/cells/$cell" | cut -f1)
  echo "$cell $(kilobytes "$pid" Rss) $(kilobytes "$pid" Pss) $disk $(($(ticks "$pid") - before[$pid]))"
done < <(cells) | awk -v ticks=$((seconds * $(getconf CLK_TCK))) \
  '{printf "%s %.1f %.1f %.1f %.2f\n", $1, $2 * 1024e-6, $3 * 1024e-6, $4 * 1024e-6, 100 * $5 / ticks}'

#!/usr/bin/env bash
# Measures goodput against offered load, with clients that retry, and prints one line per load. Each run starts new
# processes, and fills their caches for 10 s. It then sends 80% of the peak for 20 s, the load for 20 s, and 80% again
# for 20 s, in which the cluster must recover.
#
# Usage: goodput.sh SERVER_BINARY small|real PEAK_RATE [FLAG_OF_DEV_UP]...
#   GENERATOR=PATH                the coralreel binary that sends the load (default SERVER_BINARY)
#   PERCENTS='50 100 200 400'     the loads, in percent of PEAK_RATE (default 50 100 120 150 200 300 400)
#   SERVER_CORES=0-3              the cores of all nodes and controllers
#   GENERATOR_CORES=4-31          the cores of the generators, which need about four times as many
#   GENERATOR_COUNT=3             their number; each opens up to 16,000 connections
#   BENCH_FLAGS='...'             further flags of `coralreel bench`
#   RESULT_DIRECTORY=PATH         keeps each run's whole report there, as text and as JSON
#   BASE_PORT=0                   the cluster's first port; 0 finds free ones
#   TMPDIR=PATH                   where the cluster is stored; real size needs 12 GB
set -euo pipefail
if (($# < 3)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
server=$1 size=$2 peak_rate=$3
shift 3
generator=${GENERATOR:-$server}
generator_count=${GENERATOR_COUNT:-3}
read -ra bench_flags <<<"${BENCH_FLAGS:-}"
if [[ $size == small ]]; then
	cache_bytes=48MiB library_flags=(--reserve-videos 1500 --cold-videos 30000)
else
	cache_bytes=384MiB library_flags=(--seed 7456 --hot-videos 24 --reserve-videos 20 --cold-videos 150)
fi
directory=$(mktemp -d)
result_directory=${RESULT_DIRECTORY:-$directory}
export CORALREEL_DIR=$directory/cluster
trap '"$server" dev down >&2 || true; rm -rf "$directory"' EXIT
up_command=("$server" dev up --detach --base-port "${BASE_PORT:-0}" --set heat.half_life=2s --set "cache.memory_bytes=$cache_bytes" "$@")
generator_cores=${GENERATOR_CORES:-4-31}
bench_command=(taskset -c "$generator_cores" "$generator" bench --library "$directory/library" "${bench_flags[@]}")

mkdir -p "$result_directory"
"${up_command[@]}" >&2
"$generator" bench prepare --size "$size" "${library_flags[@]}" --library "$directory/library" >&2
for percent in ${PERCENTS:-50 100 120 150 200 300 400}; do
	"$server" dev down >&2
	taskset -c "$generator_cores" "${up_command[@]}" >&2
	# The nodes and controllers, but not the process that simulates the network.
	sed -n 's/^ *"pid": \([0-9]*\).*/\1/p' "$CORALREEL_DIR/cluster.json" | xargs -n 1 taskset -a -p -c "${SERVER_CORES:-0-3}" >/dev/null
	"${bench_command[@]}" --rate $((peak_rate * 40 / 100)) --warm-up 0s --duration 10s --brief >&2
	start_at=$(($(date +%s) + 3))
	process_ids=()
	for ((index = 0; index < generator_count; index++)); do
		"${bench_command[@]}" --workload overload --retries \
			--rate $((peak_rate * percent / 100)) --base-rate $((peak_rate * (percent < 80 ? percent : 80) / 100)) \
			--overload-length 20s --duration 60s --shard "$index/$generator_count" --start-at "$start_at" --json \
			>"$directory/shard-$index.json" &
		process_ids+=($!)
	done
	# A missed limit fails these commands, and the line reports it.
	wait "${process_ids[@]}" || true
	"$generator" bench merge "$directory"/shard-*.json >"$result_directory/$percent.txt" || true
	"$generator" bench merge --json "$directory"/shard-*.json >"$result_directory/$percent.json" || true
	line=$("$generator" bench merge --brief "$directory"/shard-*.json) || [[ -n $line ]]
	echo "load=$percent% $line"
done

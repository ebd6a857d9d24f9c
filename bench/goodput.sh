#!/usr/bin/env bash
# Measures goodput against offered load, with clients that retry, and prints one line per load. After a warm-up, each
# run sends 80% of the peak for 20 s, the load for 20 s, and 80% again for 20 s, in which the cluster must recover.
#
# Usage: goodput.sh SERVER_BINARY small|real PEAK_RATE|find [FLAG_OF_DEV_UP]...
#   LOADS='200 400:nginx'   the loads, in percent of the peak (default 50 100 150 200 300 400 120:kill), each with
#                           an optional variant: budget, with the Go client's retry budget and throttle;
#                           haproxy or nginx, one proxy per region; node, all requests to east-0,
#                           alone on NODE_CORE; kill, with the busiest node killed, which must be the last load
#   GENERATOR=PATH          the coralreel binary that sends the load (default SERVER_BINARY)
#   SERVER_CORES=0-3        the cores of all nodes and controllers
#   GENERATOR_CORES=4-31    the cores of the generators, which need about five times as many
#   PROXY_CORES='4 5 6-7'   the cores of each region's proxy, or one list for all (default GENERATOR_CORES)
#   BENCH_FLAGS='...'       further flags of `coralreel bench`
#   RESULT_DIRECTORY=PATH   keeps each run's whole report there, as text and as JSON
#   BASE_PORT=0             the cluster's first port; 0 finds free ones
#   PROXY_PORT=8080         the first of three ports for the proxies
#   TMPDIR=PATH             where the cluster is stored; real size needs 12 GB
set -euo pipefail
if (($# < 3)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
server=$1 size=$2 peak_rate=$3
shift 3
generator=${GENERATOR:-$server}
server_cores=${SERVER_CORES:-0-3} generator_cores=${GENERATOR_CORES:-4-31}
regions=(east central west) # Each has one generator, which opens up to 16,000 connections.
read -ra proxy_cores <<<"${PROXY_CORES:-$generator_cores}"
read -ra bench_flags <<<"${BENCH_FLAGS:-}"
if [[ $size == small ]]; then
	cache_bytes=48MiB warm_up=5s library_flags=(--reserve-videos 1500 --cold-videos 30000)
else
	cache_bytes=384MiB warm_up=25s library_flags=(--seed 7456 --hot-videos 24 --reserve-videos 20 --cold-videos 150)
fi
directory=$(mktemp -d)
result_directory=${RESULT_DIRECTORY:-$directory}
export CORALREEL_DIR=$directory/cluster
trap 'stop_proxies; "$server" dev down >&2 || true; rm -rf "$directory"' EXIT

stop_proxies() {
	jobs -pr | xargs -r kill
	wait
}

run_bench() { taskset -c "$generator_cores" "$generator" bench --library "$directory/library" "${bench_flags[@]}" "$@"; }

# list_values KEY FILE prints the integers or URLs that KEY has in indented JSON.
list_values() { sed -En "s/^ *\"$1\": \"?([0-9]+|http[^\"]+).*/\1/p" "$2"; }

pin_processes() { xargs -n 1 taskset -a -p -c "$1" >/dev/null; }

# prepare_variant VARIANT INDEX sets variant_flags for one generator.
prepare_variant() {
	local port=$((${PROXY_PORT:-8080} + $2)) region=${regions[$2]}
	case $1 in
	'') variant_flags=() ;;
	budget) variant_flags=(--retry-budget) ;;
	kill)
		variant_flags=(--warm-up 1s)
		if (($2 == 0)); then variant_flags+=(--fault kill); fi
		;;
	node)
		list_values pid "$CORALREEL_DIR/cluster.json" | sed -n 1p | pin_processes "$NODE_CORE"
		variant_flags=(--region east --proxy "$(list_values url "$CORALREEL_DIR/cluster.json" | sed -n 1p)")
		;;
	haproxy | nginx)
		taskset -c "${proxy_cores[$2]:-${proxy_cores[0]}}" "$(dirname "$0")/localproxy.sh" \
			"$generator" "$1" "$region" "$port" "$directory/$region" >&2 &
		sleep 0.5
		variant_flags=(--region "$region" --proxy "http://127.0.0.1:$port")
		;;
	*)
		echo "unknown variant=$1 in LOADS: expected budget, haproxy, nginx, node or kill" >&2
		exit 2
		;;
	esac
}

measure_load() {
	local percent variant index line process_ids=() start_at=$(($(date +%s) + 4))
	IFS=: read -r percent variant <<<"$1"
	for index in "${!regions[@]}"; do
		prepare_variant "$variant" "$index"
		run_bench --workload overload --retries --overload-length 20s --duration 60s "${variant_flags[@]}" \
			--rate $((peak_rate * percent / 100)) --base-rate $((peak_rate * (percent < 80 ? percent : 80) / 100)) \
			--shard "$index/${#regions[@]}" --start-at "$start_at" --json >"$directory/shard-$index.json" &
		process_ids+=($!)
	done
	# A missed limit fails these commands, and the line reports it.
	wait "${process_ids[@]}" || true
	stop_proxies
	"$generator" bench merge "$directory"/shard-*.json >"$result_directory/$1.txt" || true
	"$generator" bench merge --json "$directory"/shard-*.json >"$result_directory/$1.json" || true
	line=$("$generator" bench merge --brief "$directory"/shard-*.json) || [[ -n $line ]]
	echo "load=$1 $line"
}

mkdir -p "$result_directory"
taskset -c "$generator_cores" "$server" dev up --detach --base-port "${BASE_PORT:-0}" \
	--set heat.half_life=2s --set "cache.memory_bytes=$cache_bytes" "$@" >&2
"$generator" bench prepare --size "$size" "${library_flags[@]}" --library "$directory/library" >&2
# The nodes and controllers, but not the process that simulates the network.
list_values pid "$CORALREEL_DIR/cluster.json" | pin_processes "$server_cores"
if [[ $peak_rate == find ]]; then
	run_bench --find-peak --json >"$result_directory/peak.json" || true
	peak_rate=$(list_values peak_rate "$result_directory/peak.json")
	echo "peak=$peak_rate"
	((peak_rate > 0))
fi
run_bench --rate $((peak_rate * 60 / 100)) --warm-up 0s --duration $warm_up --brief >&2
for load in ${LOADS:-50 100 150 200 300 400 120:kill}; do
	measure_load "$load"
done

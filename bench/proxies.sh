#!/usr/bin/env bash
# Runs one region's requests of the mix through each shipped proxy, on a new local cluster without TLS, and prints each
# report with the proxy's CPU time. Needs haproxy and nginx.
#
# Usage: proxies.sh BINARY small|real RATE
#   SERVER_CORES=0-3     the cores of all nodes and controllers
#   PROXY_CORE=4         the core of the proxy
#   PROXY_PORT=8080      its port on 127.0.0.1
#   DURATION_SECONDS=20  the measured interval of each proxy
#   BENCH_FLAGS='...'    further flags of `coralreel bench`, such as '--workload hot --fault pause'
#   UP_FLAGS='...'       further flags of `coralreel dev up`
#   TMPDIR=PATH          where the cluster is stored; real size needs 10 GB
set -euo pipefail
if (($# != 3)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
binary=$1 size=$2 rate=$3
port=${PROXY_PORT:-8080} duration_seconds=${DURATION_SECONDS:-20} warm_up_seconds=2
read -ra bench_flags <<<"${BENCH_FLAGS-}"
read -ra up_flags <<<"${UP_FLAGS-}"
if [[ $size == small ]]; then
	cache_bytes=48MiB library_flags=(--reserve-videos 300 --cold-videos 10000)
else
	cache_bytes=384MiB library_flags=(--seed 7456 --hot-videos 24 --reserve-videos 20 --cold-videos 150)
fi
directory=$(mktemp -d)
export CORALREEL_DIR=$directory/cluster
trap 'jobs -p | xargs -r kill; "$binary" dev down >&2 || true; rm -rf "$directory"' EXIT

run_bench() {
	"$binary" bench --size "$size" --rate "$rate" --region east --pin-cores "${SERVER_CORES:-0-3}" --warm-up "${warm_up_seconds}s" "$@"
}

# get_cpu_nanoseconds PID includes the children of PID.
get_cpu_nanoseconds() {
	local pid
	for pid in "$1" $(pgrep --parent "$1"); do cat /proc/"$pid"/task/*/schedstat; done | awk '{ sum += $1 } END { printf "%.0f", sum }'
}

# measure_proxy haproxy|nginx
measure_proxy() {
	taskset -c "${PROXY_CORE:-4}" "$(dirname "$0")/localproxy.sh" "$binary" "$1" east "$port" "$directory" >&2 &
	local pid=$! start_nanoseconds
	sleep 2
	start_nanoseconds=$(get_cpu_nanoseconds $pid)
	run_bench --proxy "http://127.0.0.1:$port" --duration "${duration_seconds}s" "${bench_flags[@]}" || exit_code=1
	echo "Proxy $1: $((($(get_cpu_nanoseconds $pid) - start_nanoseconds) / 1000 / rate / (warm_up_seconds + duration_seconds))) CPU µs per read"
	kill $pid
	wait $pid || true
}

"$binary" dev up --detach --base-port 0 --set heat.half_life=2s --set cache.memory_bytes=$cache_bytes "${up_flags[@]}" >&2
"$binary" bench prepare --size "$size" "${library_flags[@]}" >&2
run_bench --routed --duration 10s >&2
exit_code=0
measure_proxy haproxy
measure_proxy nginx
exit "$exit_code"

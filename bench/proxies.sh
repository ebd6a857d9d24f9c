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
address=127.0.0.1:${PROXY_PORT:-8080} duration_seconds=${DURATION_SECONDS:-20} warm_up_seconds=2
deploy_directory=$(dirname "$0")/../deploy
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

write_configurations() {
	sed -E "s/bind :443.*/bind $address/; /default-server ssl|(user|group) haproxy/d; s/maxconn 104000/maxconn 8000/" \
		"$deploy_directory/haproxy/haproxy.cfg" >"$directory/haproxy.cfg"
	sed -E "s/listen 443.*/listen $address;/; /ssl_/d; s|https://|http://|" \
		"$deploy_directory/nginx/coralreel.conf" >"$directory/coralreel.conf"
	cat >"$directory/nginx.conf" <<-CONFIGURATION
		daemon off; master_process off; pid nginx.pid; error_log error.log; events { worker_connections 16000; }
		http { $(printf '%s_temp_path .; ' client_body proxy fastcgi uwsgi scgi) access_log off; include coralreel.conf; }
	CONFIGURATION
	for name in haproxy.cfg coralreel.conf; do "$binary" routes --region east "$directory/$name" >&2; done
}

run_bench() {
	"$binary" bench --size "$size" --rate "$rate" --region east --pin-cores "${SERVER_CORES:-0-3}" --warm-up "${warm_up_seconds}s" "$@"
}

get_cpu_nanoseconds() { awk '{ sum += $1 } END { printf "%.0f", sum }' /proc/"$1"/task/*/schedstat; }

# measure_proxy COMMAND...
measure_proxy() {
	taskset -c "${PROXY_CORE:-4}" "$@" >&2 &
	local pid=$! start_nanoseconds
	sleep 2
	start_nanoseconds=$(get_cpu_nanoseconds $pid)
	run_bench --proxy "http://$address" --duration "${duration_seconds}s" "${bench_flags[@]}" || exit_code=1
	echo "Proxy $1: $((($(get_cpu_nanoseconds $pid) - start_nanoseconds) / 1000 / rate / (warm_up_seconds + duration_seconds))) CPU µs per read"
	kill $pid
	wait $pid || true
}

"$binary" dev up --detach --base-port 0 --set heat.half_life=2s --set cache.memory_bytes=$cache_bytes "${up_flags[@]}" >&2
"$binary" bench prepare --size "$size" "${library_flags[@]}" >&2
write_configurations
run_bench --routed --duration 10s >&2
exit_code=0
measure_proxy haproxy -db -f "$directory/haproxy.cfg"
measure_proxy nginx -p "$directory" -c "$directory/nginx.conf"
exit "$exit_code"

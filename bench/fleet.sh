#!/usr/bin/env bash
# Measures what one node costs in local clusters of several sizes, at the same rate of the small standard mix per node.
# Each size gets a new cluster, which is loaded, left idle, restarted as a whole, and loaded again at once.
#
# Usage: fleet.sh BINARY READS_PER_SECOND_PER_NODE NODES_PER_REGION...
#   WARM_UP=30s          the warm-up of the first load
#   DURATION=20s         the measured interval of each load
#   DEMOTE=api           demotes the library by one admin request per video, which makes every node call all regions
#   RESTART=0            omits the restart and the second load
#   UP_FLAGS='...'       further flags of `coralreel dev up`
#   TMPDIR=PATH          where the clusters are stored
# A node needs about 100 MB of memory. The script needs curl and jq.
set -euo pipefail
if (($# < 3)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
binary=$1 rate_per_node=$2
shift 2
read -ra up_flags <<<"${UP_FLAGS-}"
directory=$(mktemp -d)
export CORALREEL_DIR=$directory/cluster
trap '"$binary" dev down &>/dev/null || true; rm -rf "$directory"' EXIT
idle_seconds=10

# list_process_files NAME prints the path of /proc/PID/NAME for every node.
list_process_files() { jq -r --arg name "$1" '.nodes[] | "/proc/\(.pid)/\($name)"' "$CORALREEL_DIR/cluster.json"; }
count_cpu_ticks() { list_process_files stat | xargs cat | awk '{ ticks += $14 + $15 } END { print ticks }'; }

# print_node_means prints the means over all nodes.
print_node_means() {
	jq -r '.nodes[].admin_url + "/metrics"' "$CORALREEL_DIR/cluster.json" | xargs curl --silent --noproxy '*' | awk -v count="$node_count" '
		$1 == "coralreel_rpc_connections" { connections += $2 }
		$1 == "go_goroutines" { goroutines += $2 }
		$1 == "coralreel_rpc_failed_handshakes_total" { failures += $2 }
		END { printf "connections=%.0f goroutines=%.0f failed_handshakes=%.1f ", connections / count, goroutines / count, failures / count }'
	list_process_files status | xargs cat | awk -v count="$node_count" '
		$1 == "RssAnon:" { kibibytes += $2 } END { printf "private_mebibytes=%.0f\n", kibibytes / 1024 / count }'
}

measure_idle_cost() {
	local ticks_before
	ticks_before=$(count_cpu_ticks)
	sleep $idle_seconds
	echo "nodes=$node_count $1: cpu_microseconds_per_second=$((($(count_cpu_ticks) - ticks_before) * 1000000 / $(getconf CLK_TCK) / idle_seconds / node_count))" \
		"$(print_node_means)"
}

start_cluster() {
	"$binary" dev up --detach "$@" | sed -n 1p
}

# prepare_library polls the status, because a request per video would connect every node to the holders of all regions.
prepare_library() {
	"$binary" bench prepare --hot-videos 1000 --reserve-videos 100 --cold-videos $((100 * node_count)) --demote "${DEMOTE:-none}" >/dev/null
	local hot_video_count=1
	while [[ ${DEMOTE:-none} == none ]] && ((hot_video_count > 0)); do
		sleep 10
		hot_video_count=$("$binary" status --json | jq .hot_videos)
	done
}

# run_mix LABEL WARM_UP
run_mix() {
	echo "nodes=$node_count $1: $("$binary" bench --brief --rate $((rate_per_node * node_count)) --warm-up "$2" --duration "${DURATION:-20s}")"
}

measure_status() {
	local start_nanoseconds verdict
	start_nanoseconds=$(date +%s%N)
	verdict=$("$binary" status | sed -n 1p) || true # The exit code repeats the verdict.
	echo "nodes=$node_count status: milliseconds=$((($(date +%s%N) - start_nanoseconds) / 1000000)) $verdict"
}

for nodes_per_region in "$@"; do
	node_count=$((3 * nodes_per_region))
	start_cluster --base-port 0 --nodes-per-region "$nodes_per_region" --set stripe.width=9 --set heat.half_life=2s \
		--set cache.memory_bytes=16MiB "${up_flags[@]}"
	prepare_library
	run_mix load "${WARM_UP:-30s}"
	measure_status
	measure_idle_cost "after the load"
	if [[ ${RESTART:-1} != 0 ]]; then
		"$binary" dev down >/dev/null
		start_cluster
		echo "nodes=$node_count after the restart: $(print_node_means)"
		run_mix "load after the restart" 0s
		echo "nodes=$node_count after that load: $(print_node_means)"
	fi
	"$binary" dev down >/dev/null
	rm -rf "$CORALREEL_DIR"
done

#!/usr/bin/env bash
# Starts a local cluster, uploads and demotes a library, and runs each step on it. bench/phases reports every phase.
#
# Usage: phases.sh BINARY_DIRECTORY small|real STEP...
#   BINARY_DIRECTORY has coralreel and phases. A STEP is NAME:RATE[:WARM_UP_SECONDS[:SECONDS]], by default 62 and 60.
#     mix       the standard mix, with a node killed after 10 s
#     healthy   the standard mix
#     cold      only cold reads
#     viral     the largest reserve video, which is cold and has the whole rate at once
#     outage    the mix in two regions, with the third killed; then that region's return
#     verify    reads the whole library back, and takes no rate
#   SERVER_CORES=0-15    the cores of the nodes and controllers
#   CLIENT_CORES=16-31   the cores of the generators, the network simulators and the sampler
#   NODES_PER_REGION=20
#   GENERATORS=3         the number of generator processes
#   COLD_VIDEOS=N        default 120000 small videos, or 600 of real size
#   CACHE_BYTES=SIZE     default 48MiB for small videos, or 384MiB
#   INTERVAL=1s          the time between samples of the reads; SETUP_INTERVAL=250ms is that of other phases
#   LEAD_SECONDS=3       the time in which the generators open their connections
#   BASE_PORT=0          the cluster's first port
#   TMPDIR=PATH          where the cluster is stored; real size needs 40 GB
# The script needs jq, taskset, and perf with the right to sample whole cores.
set -euo pipefail
if (($# < 3)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
PATH=$(realpath "$1"):$PATH
export size=$2 generator_count=${GENERATORS:-3} lead_seconds=${LEAD_SECONDS:-3}
shift 2
server_cores=${SERVER_CORES:-0-15} client_cores=${CLIENT_CORES:-16-31} setup_interval=${SETUP_INTERVAL:-250ms}
if [[ $size == small ]]; then
	cache_bytes=${CACHE_BYTES:-48MiB} library_flags=(--reserve-videos 3000 --cold-videos "${COLD_VIDEOS:-120000}")
else
	cache_bytes=${CACHE_BYTES:-384MiB} library_flags=(--seed 7456 --hot-videos 24 --reserve-videos 20 --cold-videos "${COLD_VIDEOS:-600}")
fi
directory=$(mktemp -d)
export directory CORALREEL_DIR=$directory/cluster
trap 'coralreel dev down >/dev/null || true; rm -rf "$directory"' EXIT
taskset -cp "$client_cores" $$ >/dev/null

# measure_phase NAME PROGRESS_SERIES INTERVAL [FLAG...] -- COMMAND...
measure_phase() { phases --cores "$server_cores" --name "$1" --progress "$2" --interval "$3" "${@:4}"; }

# pin_processes CORES JQ_FILTER
pin_processes() { jq "$2 | select(. > 0)" "$CORALREEL_DIR/cluster.json" | xargs -n 1 taskset -acp "$1" >/dev/null; }

# wait_for_status JQ_CONDITION gives up after 3 minutes.
wait_for_status() {
	until [[ $(coralreel status --json | jq "$1") == true ]]; do
		((SECONDS < 180)) || { echo "timeout: condition=$1" >&2 && return 1; }
		sleep 2
	done
}

# run_generators 'FLAGS OF THE FIRST GENERATOR' FLAG... prints the merged result, which also has any missed limit.
run_generators() {
	local start_at=$(($(date +%s) + lead_seconds)) index own_flags
	read -ra own_flags <<<"$1"
	for ((index = 0; index < generator_count; index++)); do
		coralreel bench --json --size "$size" --shard "$index/$generator_count" --start-at $start_at "${own_flags[@]}" "${@:2}" \
			>"$directory/result-$index.json" &
		own_flags=()
	done
	wait
	coralreel bench merge --json "$directory"/result-*.json 2>/dev/null || true
}
export -f wait_for_status run_generators

# measure_reads 'FLAGS OF THE FIRST GENERATOR' FLAG...
measure_reads() {
	measure_phase "$step" 'coralreel_http_requests_total{kind="read"' "${INTERVAL:-1s}" --bench-result -- \
		bash -c 'run_generators "$@"' - "$@" --rate "$rate" --warm-up "${warm_up:-62}s" --duration "${seconds:-60}s"
}

measure_phase start coralreel_unready_groups "$setup_interval" -- taskset -c "$server_cores" coralreel dev up --detach \
	--base-port "${BASE_PORT:-0}" --nodes-per-region "${NODES_PER_REGION:-20}" \
	--set stripe.width=9 --set heat.half_life=2s --set cache.memory_bytes="$cache_bytes"
pin_processes "$client_cores" '.other_pids[]'
measure_phase preload coralreel_http_uploaded_bytes_total "$setup_interval" -- \
	coralreel bench prepare --json --size "$size" --demote none "${library_flags[@]}"
measure_phase demotion 'coralreel_storage_records{kind="replica"}' "$setup_interval" -- bash -c 'wait_for_status ".hot_videos == 0"'

for step in "$@"; do
	IFS=: read -r name rate warm_up seconds <<<"$step"
	pin_processes "$server_cores" '.nodes[].pid, .controllers[].pid' # A restarted node has its parent's cores.
	case $name in
	mix) measure_reads '--fault kill' ;;
	healthy) measure_reads '' ;;
	cold) measure_reads '' --workload cold ;;
	viral) measure_reads '' --workload viral --viral-ramp 0s --viral-largest ;;
	outage)
		coralreel dev kill west >/dev/null
		measure_reads '' --region east,central
		measure_phase return coralreel_repaired_records_total "$setup_interval" -- taskset -c "$server_cores" \
			bash -c 'coralreel dev restart west && wait_for_status ".degraded_videos == 0 and .hot_videos == 0"'
		;;
	verify) coralreel bench verify --json --size "$size" ;;
	*) echo "unknown step=$step" >&2 && exit 2 ;;
	esac
done
echo "log lines with an error or a panic: $(cat "$CORALREEL_DIR"/logs/*.log | grep -cE 'level=ERROR|^panic|^fatal error')"

#!/usr/bin/env bash
# Runs the transient workloads, each on a local cluster whose processes have just started, and prints one
# line per workload. Exits with 0 if all hold their limits, 1 if one does not, and 2 if it cannot measure.
#
# Usage: transient.sh SERVER_BINARY [FLAG_OF_DEV_UP]...
#   GENERATOR=PATH                    the coralreel binary that sends the load (default SERVER_BINARY)
#   SIZES='small real'                the video sizes
#   WORKLOADS='step ramp move'        the workloads
#   BENCH_FLAGS='--pin-cores 0-7'     further flags of `coralreel bench`
#   TMPDIR=PATH                       where the cluster is stored; real size needs 4 GB
set -euo pipefail
if (($# == 0)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
server=$1
shift
generator=${GENERATOR:-$server}
read -ra bench_flags <<<"${BENCH_FLAGS:-}"
directory=$(mktemp -d)
cluster=$directory/cluster
log=$directory/log
trap '"$server" dev down --dir "$cluster" &>/dev/null || true; rm -rf "$directory"' EXIT

exit_with_log() {
	cat "$log" >&2
	exit 2
}

run_quietly() { "$@" &>"$log" || exit_with_log; }

exit_code=0
for size in ${SIZES:-small real}; do
	run_quietly "$server" dev up --dir "$cluster" --detach "$@"
	run_quietly "$generator" bench prepare --dir "$cluster" --size "$size"
	for workload in ${WORKLOADS:-step ramp move}; do
		# New processes have empty caches, small heaps and no connections to clients.
		run_quietly "$server" dev down --dir "$cluster"
		run_quietly "$server" dev up --dir "$cluster" --detach "$@"
		line=$("$generator" bench --dir "$cluster" --size "$size" --workload "$workload" --brief "${bench_flags[@]}" 2>"$log") || exit_code=1
		[[ -n $line ]] || exit_with_log
		echo "$line"
	done
	run_quietly "$server" dev down --dir "$cluster"
	rm -rf "$cluster"
done
exit "$exit_code"

#!/usr/bin/env bash
# Runs the standard mix on a new local cluster, at each rate in turn and with the busiest node killed, and
# prints one report per rate. Alternate it between two binaries to compare them.
#
# Usage: mix.sh SERVER_BINARY small|real RATE...
#   GENERATOR=PATH       the coralreel binary that sends the load (default SERVER_BINARY)
#   SERVER_CORES=0-7     the cores of all nodes and controllers
#   WARM_UP=70s          the warm-up of each rate; demotions match uploads after about 30 half-lives of 2 s
#   DURATION=60s         the measured interval of each rate
#   BENCH_FLAGS='...'    further flags of `coralreel bench` (default '--fault kill')
#   UP_FLAGS='...'       further flags of `coralreel dev up`, such as another width
#   TMPDIR=PATH          where the cluster is stored; real size needs 40 GB
set -euo pipefail
if (($# < 3)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
server=$1 size=$2
shift 2
generator=${GENERATOR:-$server}
read -ra bench_flags <<<"${BENCH_FLAGS---fault kill}"
read -ra up_flags <<<"${UP_FLAGS-}"
if [[ $size == small ]]; then
	cache_bytes=48MiB library_flags=(--reserve-videos 1500 --cold-videos 60000)
else
	cache_bytes=384MiB library_flags=(--seed 7456 --hot-videos 24 --reserve-videos 20 --cold-videos 600)
fi
directory=$(mktemp -d)
export CORALREEL_DIR=$directory/cluster
trap '"$server" dev down >&2 || true; rm -rf "$directory"' EXIT

"$server" dev up --detach --base-port 0 --set heat.half_life=2s --set cache.memory_bytes=$cache_bytes "${up_flags[@]}" >&2
"$generator" bench prepare --size "$size" "${library_flags[@]}" >&2
exit_code=0
for rate in "$@"; do
	"$generator" bench --size "$size" --rate "$rate" --pin-cores "${SERVER_CORES:-0-7}" \
		--warm-up "${WARM_UP:-70s}" --duration "${DURATION:-60s}" "${bench_flags[@]}" || exit_code=1
done
exit "$exit_code"

#!/usr/bin/env bash
# Wipes one node of a new local cluster under hot reads, and prints the rate and the cross-region traffic of its repair.
#
# Usage: refill.sh BINARY small|real COLD_VIDEO_COUNT
#   RATE=200       hot reads per second
#   DURATION=15s   the measured interval of those reads, which begins just before the wipe
#   TMPDIR=PATH    where the cluster is stored; 1,000 real-size videos need 25 GB
set -euo pipefail
if (($# != 3)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
binary=$1 size=$2 directory=$(mktemp -d)
export CORALREEL_DIR=$directory/cluster
trap '"$binary" dev down >&2 || true; rm -rf "$directory"' EXIT

# sum_metric NAME RANGE adds up a metric over a range of the nodes, such as 0:1.
sum_metric() {
	jq -r ".nodes[$2][].admin_url + \"/metrics\"" "$CORALREEL_DIR/cluster.json" | xargs curl -sf |
		awk -v name="coralreel_$1" 'index($1, name) == 1 { sum += $NF } END { printf "%.0f", sum }'
}

"$binary" dev up --detach --base-port 0 --capacity-disks 4 --set cache.memory_bytes=128MiB >&2
"$binary" bench prepare --size "$size" --seed 7456 --hot-videos 24 --reserve-videos 1 --cold-videos "$3" >&2
"$binary" bench --size "$size" --workload hot --rate "${RATE:-200}" --warm-up 5s --duration "${DURATION:-15s}" --brief &
sleep 6
"$binary" dev wipe east-0 >&2
sent_bytes_before=$(sum_metric cross_region_sent_bytes_total 1:)
"$binary" dev restart east-0 >&2
started_at=$EPOCHREALTIME early_bytes=$(sum_metric repaired_bytes_total 0:1)
until (($(sum_metric repaired_bytes_total 0:1) > 0 && $(sum_metric repair_queue_records 0:1) == 0)); do
	sleep 0.1
done
ended_at=$EPOCHREALTIME repaired_bytes=$(sum_metric repaired_bytes_total 0:1)
sent_bytes=$(($(sum_metric cross_region_sent_bytes_total 0:) - sent_bytes_before))
wait
awk "BEGIN { seconds = $ended_at - $started_at; printf \"%.0f MB in %.1f s: %.1f MB/s, %.2f cross-region bytes per repaired byte\n\",
	$repaired_bytes / 1e6, seconds, ($repaired_bytes - $early_bytes) / 1e6 / seconds, $sent_bytes / $repaired_bytes }"

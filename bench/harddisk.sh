#!/usr/bin/env bash
# Measures whole cold views of real-size videos on a local cluster whose capacity disks are modelled hard disks, and
# prints one line per load, with the seeks and the disk time per rebuild.
# It needs root, FUSE, loop devices, mkfs.ext4, curl and jq, and memory for twice the library.
#
# Usage: harddisk.sh SERVER_BINARY LOAD...
#   A LOAD is views per second, followed by any of these, as in 95+demotions+repair:
#     +demotions         uploads that the policy demotes, DEMOTION_SHARE of them per cold view
#     +repair            one node is wiped as the load starts
#     +outage            one region is down
#   MODEL=bin/harddisk   the built ./bench/harddisk, with any flags
#   GENERATOR=PATH       the coralreel binary that sends the load (default SERVER_BINARY)
#   COLD_VIDEOS=1500     the size of the library
#   DEMOTION_SHARE=0.0193  that of the standard mix: 579 demotions per 30,000 cold reads
#   DURATION_SECONDS=20  the measured interval of each load
#   NODES=10, DISKS=1    nodes per region, and capacity disks per node
#   UP_FLAGS='...'       further flags of `coralreel dev up`, such as a short scrub.interval
#   RESULTS=DIRECTORY    keeps the generator's result of each load, and the nodes' logs
set -euo pipefail
if (($# < 2)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
if [[ -z ${HAS_PRIVATE_NAMESPACES:-} ]]; then # No mount or port then outlives the run, or meets another run's.
	HAS_PRIVATE_NAMESPACES=1 exec unshare --mount --net "$0" "$@"
fi
ip link set lo up
server=$1
shift
generator=${GENERATOR:-$server}
read -ra model_command <<<"${MODEL:-bin/harddisk}"
read -ra up_flags <<<"${UP_FLAGS-}"
warm_up_seconds=5 duration_seconds=${DURATION_SECONDS:-20}
directory=$(mktemp -d -p /dev/shm)
export CORALREEL_DIR=$directory/cluster
volumes=() library_flags=()

remove_cluster() {
	set +e
	trap '' INT TERM # A second signal would leave the nodes running.
	"$server" dev down >&2
	[[ -z ${RESULTS:-} ]] || cp -r "$CORALREEL_DIR/logs" "$RESULTS"
	umount --lazy "${volumes[@]}" "$directory/modelled"
	jobs -p | xargs -r kill
	rm -rf "$directory"
}

start_cluster() { "$server" dev up --detach "$@" >&2; }
take_disk_usage() { # Sums the images.
	curl -fsS -X POST --unix-socket "$directory/control" http://localhost/usage |
		jq 'reduce (.[] | paths(numbers) as $path | [$path, getpath($path)]) as [$path, $value] ({}; setpath($path; getpath($path) + $value))'
}

# Moves each capacity volume of the stopped cluster to its own modelled disk.
mount_disks() {
	mapfile -t volumes < <(find "$CORALREEL_DIR/data" -mindepth 2 -maxdepth 2 -name 'capacity*')
	mkdir "$directory"/{images,modelled}
	for index in "${!volumes[@]}"; do
		mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 -d "${volumes[index]}" "$directory/images/$index" 8G >/dev/null
	done
	"${model_command[@]}" -mount "$directory/modelled" -socket "$directory/control" "$directory"/images/* &
	until [[ -S $directory/control ]]; do
		kill -0 $!
		sleep 0.1
	done
	for index in "${!volumes[@]}"; do
		device=$(losetup --find --show --direct-io=on "$directory/modelled/$index")
		mount -o noatime "$device" "${volumes[index]}"
		losetup --detach "$device" # It takes effect at the unmount.
	done
}

# Uploads in parts, because a video takes six replicas until its part is demoted.
prepare_library() {
	local video_count=${COLD_VIDEOS:-1500}
	local part_count=$((video_count / 100 + 1))
	for ((index = 0; index < part_count; index++)); do
		library_flags+=(--library "$directory/$index.library")
		"$generator" bench prepare --size real --hot-videos $part_count --reserve-videos $part_count --cold-videos "$video_count" \
			--shard "$index/$part_count" --library "$directory/$index.library" >&2
	done
}

# Makes the library behave like one that is far larger than the page cache.
evict_segments() {
	while sleep 3; do
		find "${volumes[@]}" -name '*.segment' -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true
	done
}

# Prints the sum of a metric over the running nodes.
sum_metric() {
	jq -r '.nodes[].admin_url + "/metrics"' "$CORALREEL_DIR/cluster.json" |
		{ xargs curl -s -H "Authorization: Bearer $(jq -r .token "$CORALREEL_DIR/cluster.json")" || true; } |
		awk -v name="$1" 'index($1, name) == 1 { sum += $NF } END { printf "%d", sum }'
}

wipe_node() {
	"$server" dev kill "$1" >&2
	"$server" dev wipe "$1" &>/dev/null || true # It empties a volume, but cannot remove its mount point.
	find "$CORALREEL_DIR/data/$1"/capacity* -mindepth 1 -delete
	"$server" dev restart "$1" >&2
}

run_load() {
	local load=$1 rate=${1%%+*} disk_count=${#volumes[@]} result=${RESULTS:-$directory}/$2-$1.json uploader_pid=
	local flags=(--size real --warm-up "${warm_up_seconds}s" --duration "${duration_seconds}s" --json "${library_flags[@]}")
	if [[ $load == *+outage* ]]; then
		"$server" dev kill west >&2
		flags+=(--region 'east,central')
		disk_count=$((disk_count * 2 / 3))
	fi
	[[ $load != *+repair* ]] || wipe_node east-1
	if [[ $load == *+demotions* ]]; then
		"$generator" bench "${flags[@]}" --workload uploads --rate "$(jq -n "$rate * ${DEMOTION_SHARE:-0.0193}")" >/dev/null &
		uploader_pid=$!
	fi
	scrubbed_count=$(sum_metric coralreel_scrubbed_records_total)
	started_at=$SECONDS
	start_at=$(($(date +%s) + 2))
	"$generator" bench "${flags[@]}" --workload cold --rate "$rate" --start-at $start_at >"$result" &
	sleep "$(jq -n "$start_at + $warm_up_seconds - now")"
	take_disk_usage >/dev/null
	sleep "$duration_seconds"
	disks=$(take_disk_usage)
	wait $! || exit_code=1
	scrub_rate=$((($(sum_metric coralreel_scrubbed_records_total) - scrubbed_count) / (SECONDS - started_at)))
	jq -r --arg load "$load" --argjson disks "$disks" --argjson disk_count "$disk_count" --argjson scrub_rate $scrub_rate \
		--argjson seconds "$duration_seconds" '
		.summary.kinds.cold as $cold | .summary.servers as $servers | ([$servers.rebuilds, 1] | max) as $rebuilds |
		(.failures["status 503"].count // 0) as $refused | ([$disks[].busy_seconds] | add) as $busy |
		[$load, (.summary.reads_per_second | round), ($rebuilds / $seconds | round),
			($cold.success_p99_ms | round), $refused, ($cold.failure_p99_ms // 0 | round),
			$cold.failures - $refused, (10 * $disks.read.seeks / $rebuilds | round / 10), (1000 * $busy / $rebuilds | round),
			(100 * $busy / $disk_count / $seconds | round), $disks.flush.seeks, $servers.demotions,
			$servers.demotion_queue_videos, $servers.repaired_records, $scrub_rate, (.summary.lag_p99_ms | round)] | @tsv' "$result"
	[[ -z $uploader_pid ]] || wait "$uploader_pid" || exit_code=1
	[[ $load != *+outage* ]] || "$server" dev restart west >&2
	sleep 5
	while (($(sum_metric coralreel_repair_queue_records) > 0 && SECONDS < started_at + 300)); do sleep 1; done
}

for load in "$@"; do
	if [[ ! $load =~ ^[0-9]+(\+(demotions|repair|outage))*$ ]]; then
		echo "load=$load: expected a rate, followed by any of +demotions, +repair and +outage" >&2
		exit 2
	fi
done
[[ -z ${RESULTS:-} ]] || mkdir -p "$RESULTS"
trap remove_cluster EXIT
start_cluster --nodes-per-region "${NODES:-10}" --capacity-disks "${DISKS:-1}" \
	--set heat.half_life=2s --set cache.memory_bytes=64MiB "${up_flags[@]}"
"$server" dev down >&2
mount_disks
start_cluster
prepare_library
sleep 10 # The released replicas are erased meanwhile.
sync --file-system "${volumes[@]}"
take_disk_usage >/dev/null
evict_segments &
printf '%s\t' load views/s rebuilds/s p99_ms refused refusal_p99_ms failed seeks disk_ms busy_% flushes demotions demotion_queue \
	repaired scrubbed/s
echo lag_ms
exit_code=0 load_index=0
for load in "$@"; do
	run_load "$load" $((load_index++))
done
((exit_code == 0))

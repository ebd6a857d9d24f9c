#!/usr/bin/env bash
# Generates a library on nine local nodes at width 3, so that each has every video, and prints the costs that must not
# grow with it. Each video takes about 350 bytes per node.
#
# Usage: library.sh BINARY GENERATOR VIDEO_COUNT
#   GENERATOR      built by: go build -o bin/library ./bench/library
#   LOST_REGION=west  stops that region and gives it no videos, which saves a third of the space
#   TMPDIR=PATH    where the cluster is stored
set -euo pipefail
if (($# != 3)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
binary=$1 generator=$2 video_count=$3 change_count=2000 directory=$(mktemp -d)
export CORALREEL_DIR=$directory/cluster
trap '"$binary" dev down >&2 || true; rm -rf "$directory"' EXIT
regions="(east|central|west)"
regions=${regions/"|${LOST_REGION:-none}"/}

# select_nodes PATTERN FIELD prints a field of the running nodes whose names match.
select_nodes() {
	jq -r --arg pattern "$1" ".nodes[] | select(.pid > 0 and (.name | test(\$pattern))).$2" "$CORALREEL_DIR/cluster.json"
}

# sum_metric PATTERN NAME
sum_metric() {
	select_nodes "$1" admin_url | sed 's|$|/metrics|' | xargs curl -sf |
		awk -v name="coralreel_$2" 'index($1, name) == 1 { sum += $NF } END { printf "%.0f", sum }'
}

# sum_cpu_millis PATTERN
sum_cpu_millis() {
	select_nodes "$1" pid | sed 's|.*|/proc/&/stat|' | xargs cat | awk '{ sum += $14 + $15 } END { print 10 * sum }'
}

# wait_for_metric PATTERN NAME EXPECTED
wait_for_metric() {
	local deadline=$((SECONDS + 600))
	until (($(sum_metric "$1" "$2") == $3)); do
		((SECONDS < deadline))
		sleep 0.5
	done
}

# wait_until_idle PATTERN returns once each node uses under 3% of a core.
wait_until_idle() {
	local before limit=$((60 * $(select_nodes "$1" pid | wc -l))) deadline=$((SECONDS + 120))
	while before=$(sum_cpu_millis "$1") && sleep 2 && (($(sum_cpu_millis "$1") - before > limit && SECONDS < deadline)); do :; done
}

# measure_step LABEL PATTERN COMMAND... prints the time of a command, and the CPU time of the nodes until they are idle.
measure_step() {
	local cpu_millis started_at=${EPOCHREALTIME/./} ended_at
	cpu_millis=$(sum_cpu_millis "$2")
	"${@:3}" >&2
	ended_at=${EPOCHREALTIME/./}
	wait_until_idle "$2"
	echo "videos=$video_count $1: millis=$(((ended_at - started_at) / 1000)) cpu_millis=$(($(sum_cpu_millis "$2") - cpu_millis))"
}

restart_node() {
	"$binary" dev restart east-1
	wait_for_metric east-1 unready_groups 0
}

# resume_peers lets east-1, which has already loaded its index, catch up.
resume_peers() {
	"$binary" dev resume "${peers[@]}"
	wait_for_metric east-1 'storage_records{kind="fragment"}' $((video_count + change_count))
}

list_videos() {
	test "$("$binary" list | wc -l)" -eq $((video_count + change_count))
}

delete_videos() {
	"$generator" -print -count $change_count | xargs "$binary" delete >/dev/null
	sleep 65 # Until the bytes are erased.
}

"$binary" dev up --detach --base-port "${BASE_PORT:-0}" --nodes-per-region 3 --set stripe.width=3 --set repair.delay=24h \
	--set scrub.interval=87600h --set cache.memory_bytes=16MiB >&2
mapfile -t peers < <(select_nodes "^(?!east-1)$regions" name)
select_nodes . name | xargs "$binary" dev kill >&2
"$generator" -nodes "$regions" -count "$video_count"
"$generator" -nodes "$(IFS='|' && echo "${peers[*]}")" -first "$video_count" -count $change_count
"$binary" dev restart "${peers[@]}" >&2
wait_until_idle .
"$binary" dev pause "${peers[@]}" >&2
measure_step "start alone" east-1 "$binary" dev restart east-1
measure_step "catch up on $change_count, all nodes" . resume_peers
"$binary" dev kill east-1 >&2
measure_step "serve after a crash" east-1 restart_node
echo "videos=$video_count $(grep VmHWM "/proc/$(select_nodes east-1 pid)/status")"
measure_step status . "$binary" status
measure_step list . list_videos
measure_step "idle for 65 s" . sleep 65
measure_step "delete $change_count and wait 65 s" . delete_videos

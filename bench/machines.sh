#!/usr/bin/env bash
# One machine's part in a benchmark on separate machines, over plain HTTP on a private network. Run "init" once, and copy
# DIRECTORY to every host. Then run each other action on all hosts at once, for example with parallel-ssh. A host skips
# the actions of the other role.
#
# Usage: machines.sh DIRECTORY ACTION [ARGUMENT]...
#   DIRECTORY/hosts has one line per machine: HOST REGION server|generator
#
#   init NODES_PER_REGION       write the configuration of all processes to DIRECTORY
#   start [FLAG_OF_NODE]...     servers: start the nodes, and a controller on the first server of each region
#   stop                        servers: stop them
#   prepare SIZE HOT RESERVE COLD [FLAG]...
#                               generators: upload a library with these counts of videos
#   run NAME SIZE [FLAG]...     generators: run `coralreel bench`, with rates per region, and print the JSON for `bench merge`
#
#   HOST=NAME                   this machine in DIRECTORY/hosts (default: its host name)
#   STATE_DIRECTORY=PATH        its data, logs and libraries (default DIRECTORY/state)
#   BINARY=PATH                 the coralreel binary (default: the one on PATH)
#   SAMPLES=PATH                servers append the output of `phases record` to it while their nodes run; needs phases on PATH
# The first generator serves the shared library and the start times to the others, with python3 on port 6999.
set -euo pipefail
if (($# < 2)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
directory=$(realpath "$1") action=$2
shift 2
host=${HOST:-$(hostname)} state=${STATE_DIRECTORY:-$directory/state} binary=${BINARY:-coralreel}
first_node_port=7010 share_port=6999 start_delay_seconds=${START_DELAY_SECONDS:-8}

list_regions() { awk '!seen[$2]++ { print $2 }' "$directory/hosts"; }
# list_hosts ROLE [REGION]
list_hosts() { awk -v role="$1" -v region="${2:-}" '$3 == role && (region == "" || $2 == region) { print $1 }' "$directory/hosts"; }
# get_shard [REGION] prints INDEX/COUNT of this host among the generators.
get_shard() { list_hosts generator "${1:-}" | awk -v host="$host" '$1 == host { position = NR - 1 } END { print position "/" NR }'; }
# fetch_url URL PATH retries for 5 minutes.
fetch_url() { curl --silent --fail --retry 300 --retry-delay 1 --retry-all-errors --connect-timeout 1 --noproxy '*' --output "$2" "$1"; }

print_topology() {
	local servers
	echo "plaintext = true"
	# The standard mix has a stripe.width of at most 9, although init gives a large fleet more.
	local width=$(($1 < 9 ? $1 : 9))
	for region in $(list_regions); do
		mapfile -t servers < <(list_hosts server "$region")
		width=$((${#servers[@]} < width ? ${#servers[@]} : width))
	done
	printf "[settings]\nstripe.width = %d\n" "$width"
	for region in $(list_regions); do
		mapfile -t servers < <(list_hosts server "$region")
		printf "[[regions]]\nname = '%s'\ncontrollers = [{ host='%s', name='%s-controller' }]\nnodes = [\n" "$region" "${servers[0]}" "${servers[0]}"
		for ((index = 0; index < $1; index++)); do
			local server=${servers[index % ${#servers[@]}]} ordinal=$((index / ${#servers[@]}))
			echo "{ host='$server', name='$server-n$ordinal', port=$((first_node_port + 3 * ordinal)) },"
		done
		echo "]"
	done
}

create_deployment() {
	print_topology "$1" >"$directory/topology.toml"
	"$binary" init "$directory/topology.toml" --output "$directory/deployment" >/dev/null
	# All processes have the same bootstrap map, whose copies would take gigabytes.
	local maps=("$directory"/deployment/*/*/bootstrap.map)
	cp "${maps[0]}" "$directory/"
	rm "${maps[@]}"
}

start_processes() {
	local name flags port nodes=()
	shopt -s nullglob
	for process in "$directory/deployment/controllers/$host-controller"* "$directory/deployment/nodes/$host-n"[0-9]*; do
		name=${process##*/}
		flags=(node --set "storage.fast_directories=$state/$name/fast" --set "storage.capacity_directories=$state/$name/capacity")
		[[ $name != *-controller ]] || flags=(controller --set "controller.data_directory=$state/$name")
		[[ -d $state/$name ]] || flags+=(--initialize)
		nohup "$binary" "${flags[@]}" --config "$process/coralreel.toml" --set "map_file=$directory/bootstrap.map" \
			--set http.drain_period=0s "$@" &>>"$state/$name.log" &
		echo $! >"$state/$name.pid"
	done
	for process in "$directory/deployment/nodes/$host-n"[0-9]*; do
		port=$((first_node_port + 3 * ${process##*-n}))
		fetch_url "http://$host:$port/healthz" /dev/null
		nodes+=("$(<"$state/${process##*/}.pid")=http://$host:$((port + 1))")
	done
	if [[ -n ${SAMPLES-} ]]; then
		nohup phases record "${nodes[@]}" >>"$SAMPLES" 2>>"$state/phases.log" &
		echo $! >"$state/phases.pid"
	fi
}

stop_processes() {
	local pids
	mapfile -t pids < <(cat "$state"/*.pid)
	rm "$state"/*.pid
	kill "${pids[@]}" || true # A fault may have killed some.
	for pid in "${pids[@]}"; do tail --pid "$pid" --sleep-interval 0.1 --follow /dev/null; done
}

# share_file NAME FUNCTION [ARGUMENT]... creates $state/shared/NAME on every generator. Only the first calls FUNCTION PATH ARGUMENT...
share_file() {
	local path=$state/shared/$1 first_generator
	first_generator=$(list_hosts generator | sed -n 1p)
	mkdir -p "$state/shared"
	if [[ $host != "$first_generator" ]]; then
		fetch_url "http://$first_generator:$share_port/$1" "$path"
		return
	fi
	"$2" "$path" "${@:3}"
	python3 -m http.server --directory "$state/shared" "$share_port" &>/dev/null &
	share_pid=$!
	trap 'sleep 3; kill $share_pid' EXIT # The others poll every second.
}

write_shared_library() {
	"$binary" bench prepare --json --library "$1" --size "$2" --hot-videos "$3" --reserve-videos "$4" --cold-videos 0 "${@:6}"
}

write_start_time() { echo $(($(date +%s) + start_delay_seconds)) >"$1"; }

prepare_library() {
	share_file "$1.library" write_shared_library "$@"
	"$binary" bench prepare --json --library "$state/$1.library" --size "$1" --hot-videos 0 --reserve-videos 0 --cold-videos "$4" \
		--shard "$(get_shard)" --region "$region" "${@:5}"
}

run_benchmark() {
	share_file "$1.start" write_start_time
	"$binary" bench --json --library "$state/shared/$2.library,$state/$2.library" --region "$region" --shard "$(get_shard "$region")" \
		--start-at "$(<"$state/shared/$1.start")" "${@:3}"
}

if [[ $action == init ]]; then
	create_deployment "$@"
	exit
fi
read -r region role < <(awk -v host="$host" '$1 == host { print $2, $3 }' "$directory/hosts") ||
	{ echo "host=$host is not in $directory/hosts" >&2 && exit 2; }
mkdir -p "$state"
CORALREEL_TOKEN=$(head -1 "$directory/deployment/authority/admin.tokens")
CORALREEL_ENDPOINT=$(list_hosts server "$region" | shuf -n 4 | sed "s|.*|http://&:$first_node_port|" | paste -sd,)
export CORALREEL_TOKEN CORALREEL_ENDPOINT
case $role:$action in
server:start) start_processes "$@" ;;
server:stop) stop_processes ;;
generator:prepare) prepare_library "$@" ;;
generator:run) run_benchmark "$@" ;;
generator:start | generator:stop | server:prepare | server:run) ;;
*) echo "role=$role action=$action: expected server or generator, and init, start, stop, prepare or run" >&2 && exit 2 ;;
esac

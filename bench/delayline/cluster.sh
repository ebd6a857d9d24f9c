#!/usr/bin/env bash
# Runs COMMAND against 30 nodes in a private network namespace, with real TCP over 80 ms round trips
# and an MTU of 1500 between regions. Node N of region R (1 to 3) is http://10.R.0.N:7000.
# BANDWIDTH limits each direction of each link with tc; a full link queues 50 ms and then drops.
# DIRECTORY is created by the first run and reused by later ones.
#
# Usage: [SYSCTL_FILE=FILE] [ROUTE_OPTIONS='initcwnd 64'] [LOSS=0.001] [BANDWIDTH=200Mbit] cluster.sh DIRECTORY COMMAND...
# Needs user namespaces, /dev/net/tun, iproute2, and coralreel and delayline on PATH.
set -euo pipefail
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --map-root-user --net "$0" "$@"
directory=$(realpath -m "$1")
shift
trap 'kill $(jobs -p); wait' EXIT

create_network() {
	ip link set lo up
	delayline -loss "${LOSS:-0}" &
	for _ in {1..50}; do ip link show delay0 &>/dev/null && break || sleep 0.1; done
	ip link set delay0 up txqueuelen 30000
	sysctl -q net.ipv4.conf.{all,delay0}.{accept_local=1,rp_filter=0}
	[ -z "${SYSCTL_FILE:-}" ] || sysctl -q -p "$SYSCTL_FILE"
	# shellcheck disable=SC2086 # The options are several words.
	ip route add default dev delay0 table 100 ${ROUTE_OPTIONS:-}
	# Every address is local, so the rules for other regions must precede the local table.
	ip rule add priority 200 table local
	ip rule delete priority 0
	for region in 1 2 3; do
		for node in {1..10}; do ip address add "10.$region.0.$node/32" dev lo; done
		for other in 1 2 3; do
			[ $region = $other ] || ip rule add priority 100 iif lo from "10.$region.0.0/16" to "10.$other.0.0/16" table 100
		done
	done
}

# One htb class per direction, whose minor number is the source region followed by the destination.
limit_links() {
	tc qdisc add dev delay0 root handle 1: htb
	for region in 1 2 3; do
		for other in 1 2 3; do
			[ $region != $other ] || continue
			tc class add dev delay0 parent 1: classid "1:$region$other" htb rate "$BANDWIDTH" burst 256k cburst 256k quantum 65536
			tc qdisc add dev delay0 parent "1:$region$other" tbf rate "$BANDWIDTH" burst 256k latency 50ms
			tc filter add dev delay0 parent 1: protocol ip u32 \
				match ip src "10.$region.0.0/16" match ip dst "10.$other.0.0/16" flowid "1:$region$other"
		done
	done
}

print_topology() {
	local names=('' east central west) host settings
	# Release 0.1.0 always uses plain HTTP, and rejects this key.
	[[ $(coralreel init --help) != *plaintext* ]] || echo "plaintext = true"
	for region in 1 2 3; do
		host=10.$region.0.1
		settings="network.source_address='$host', network.listen_address='$host:7003', controller.peer_listen_address='$host:7004'"
		settings+=", controller.metrics_listen_address='$host:7005'"
		echo "[[regions]]"
		echo "name = '${names[region]}'"
		echo "controllers = [{ host='$host', data_directory='$directory/data/$host-controller', settings={ $settings } }]"
		echo "nodes = ["
		for host in "10.$region.0."{1..10}; do
			settings="network.source_address='$host', network.listen_address='$host:7002', http.listen_address='$host:7000'"
			settings+=", admin.listen_address='$host:7001', http.drain_period='0s'"
			echo "{ host='$host', fast_directories=['$directory/data/$host/fast'],"\
				"capacity_directories=['$directory/data/$host/capacity'], settings={ $settings } },"
		done
		echo "]"
	done
}

create_network
[ -z "${BANDWIDTH:-}" ] || limit_links
start_flags=()
if [ ! -d "$directory" ]; then
	mkdir -p "$directory"
	print_topology >"$directory/topology.toml"
	coralreel init "$directory/topology.toml" --output "$directory/deployment" >/dev/null
	start_flags=(--initialize)
fi
for role in controller node; do
	for process in "$directory/deployment/${role}s"/*; do
		GOMAXPROCS=2 coralreel $role --config "$process/coralreel.toml" "${start_flags[@]}" >"$process/log" 2>&1 &
		echo $! >"$process/pid"
	done
done
CORALREEL_TOKEN=$(head -1 "$directory/deployment/authority/admin.tokens")
export CORALREEL_TOKEN CORALREEL_ENDPOINT=http://10.1.0.1:7000
for _ in {1..60}; do coralreel status >/dev/null 2>&1 && break || sleep 0.5; done
"$@"

# shellcheck shell=bash
# Shell functions for docs/deployment.md and docs/runbooks.md. They need coralreel, ssh, rsync and jq.
# Source this file in bash, in the directory that contains topology.toml and deployment/.
#
# ROLE is node or controller. HOST is a host of the topology file, with at most one process of each role.
# Every function returns at its first failed command, with a nonzero status.
# shellcheck disable=SC2029 # The arguments of ssh are meant to expand on the operator's machine.

set -o pipefail
export CORALREEL_CA_FILE="$PWD/deployment/authority/ca.crt"

# read_admin_token exports the first admin token as CORALREEL_TOKEN. Like a node, it skips comments, spaces and a byte order mark.
read_admin_token() {
	CORALREEL_TOKEN=$(LC_ALL=C tr -d ' \t\357\273\277' <deployment/authority/admin.tokens | tr '\r' '\n' | sed -n '/^[^#]/p' | sed -n 1p) &&
		[ -n "$CORALREEL_TOKEN" ] && export CORALREEL_TOKEN
}

# get_name HOST [ROLE] prints the name of the node, or of the process of ROLE, whose directory has HOST in its file "host".
# Without one, it prints the default name: the host name itself, or ip-10-0-0-1 for 10.0.0.1.
get_name() {
	local path suffix=
	[ "${2:-node}" = node ] || suffix=-controller
	path=$(grep -lsxF "${1:?}" "deployment/${2:-node}s"/*/host) || true
	if [ -n "$path" ]; then
		echo "$path" | cut -d/ -f3
	else
		echo "${1:?}" | sed -E '/^[0-9.]+$|:/{y/.:/--/;s/^/ip-/;};s/$/'"$suffix/"
	fi
}

# get_host DIRECTORY prints the host of the process that has DIRECTORY in deployment/. It is the inverse of get_name.
get_host() {
	[ -d "$1" ] || return
	grep -s . "$1/host" ||
		echo "${1##*/}" |
		sed -E 's/-controller$//;/^ip(-[0-9]+){4}$/{s/ip-//;y/-/./;};/^ip(-[0-9a-f]*){3,}$/{s/ip-//;y/-/:/;}'
}

# list_hosts ROLE prints the host of each process in deployment/, and fails if there is none.
list_hosts() {
	local directory
	for directory in "deployment/${1}s"/*/; do
		get_host "${directory%/}" || return
	done
}

# for_each_host ROLE FUNCTION [ARGUMENT] calls FUNCTION ROLE HOST ARGUMENT for one host after the other.
for_each_host() {
	local hosts host
	hosts=$(list_hosts "$1") || return
	for host in $hosts; do
		"$2" "$1" "$host" "${3:-}" || return
	done
}

# copy_configuration ROLE HOST [SUBDIRECTORY] copies the process's directory from deployment/ to /etc/coralreel/ROLE.
copy_configuration() {
	local name
	name=$(get_name "$2" "$1")
	rsync -ac --chown=coralreel:coralreel "deployment/${1}s/$name/${3:-}/" "root@[$2]:/etc/coralreel/$1/${3:-}/"
}

# install_process ROLE HOST initialize|replace copies the configuration, formats the directories and starts the service.
install_process() {
	copy_configuration "$1" "$2" &&
		ssh "root@$2" "systemctl start coralreel-$3@$1 && systemctl enable --now coralreel-$1"
}

# wait_until_safe HOST returns once no video would be at risk without HOST.
wait_until_safe() {
	until coralreel status --node "$(get_name "$1")"; do
		sleep 5
	done
}

# wait_for_controllers [NAME] returns once the controllers have a quorum, and NAME, or by default each, reports no problem.
wait_for_controllers() {
	# Without "input", jq -e succeeds on the empty output of a failed command.
	until coralreel cluster show --json | jq -en --arg name "${1-}" \
		'input | .has_quorum and ([.controllers[] | select($name == "" or .name == $name)] | length > 0 and all(.problem == null))'; do
		sleep 2
	done
}

# restart_process ROLE HOST [PACKAGE] waits until the process is safe to stop, installs PACKAGE, and restarts the process.
restart_process() {
	if [ "$1" = node ]; then
		wait_until_safe "$2"
	else
		wait_for_controllers ""
	fi && ssh "root@$2" "${3:+dpkg -i $3 && }systemctl restart coralreel-$1"
}

# select_stop_set NAMES prints the most nodes of NAMES, which has one per line, that can stop together now. It fails if none can.
select_stop_set() {
	coralreel status --stop-sets --json | jq -enr --rawfile names <(echo "$1") '
		[input.stop_sets[].nodes | . - (. - ($names | split("\n"))) | select(length > 0)]
		| if length > 0 then max_by(length)[] else false end'
}

# restart_stop_sets [PACKAGE] installs PACKAGE and restarts every node in deployment/, one stop set at a time.
restart_stop_sets() {
	local pending_names names name hosts
	pending_names=$(find deployment/nodes -mindepth 1 -maxdepth 1 -type d -printf '%f\n' | grep .) || return
	while [ -n "$pending_names" ]; do
		until names=$(select_stop_set "$pending_names"); do
			echo "none of the remaining $(wc -l <<<"$pending_names") nodes can stop yet; see coralreel status --stop-sets" >&2
			sleep 5
		done
		hosts=$(for name in $names; do get_host "deployment/nodes/$name" || exit; done) || return
		xargs -t -P 0 -I {} ssh "root@{}" "${1:+dpkg -i $1 && }systemctl restart coralreel-node" <<<"$hosts" || return
		pending_names=$(comm -23 <(sort <<<"$pending_names") <(sort <<<"$names"))
	done
}

# restart_with_credentials ROLE HOST copies the credentials and restarts the process, whether or not it is safe to stop.
restart_with_credentials() {
	copy_configuration "$1" "$2" credentials && ssh "root@$2" systemctl restart "coralreel-$1"
}

# reload_credentials ROLE HOST copies the credentials, and checks in the process's log that it has accepted them.
reload_credentials() {
	copy_configuration "$1" "$2" credentials &&
		ssh "root@$2" "start=\$(date +%s) && systemctl reload coralreel-$1 && sleep 2 && \
			journalctl -u coralreel-$1 --since @\$start | grep 'reloaded certificates and tokens'"
}

# distribute_credentials calls reload_credentials for every process.
distribute_credentials() {
	for_each_host controller reload_credentials && for_each_host node reload_credentials
}

# distribute_public_certificate DIRECTORY copies fullchain.pem and privkey.pem to every node, which loads them by itself.
# Unlike the other functions it continues after a failure, so that one dead machine cannot let the other certificates expire.
distribute_public_certificate() {
	local hosts
	hosts=$(list_hosts node) || return
	# xargs would stop at the status 255 of a failed ssh.
	xargs -P 16 -I {} sh -c '"$@" || exit 1' sh rsync --copy-links --perms --chmod=F600 --owner --group --chown=coralreel:coralreel \
		"${1:?}/fullchain.pem" "$1/privkey.pem" "root@[{}]:/etc/coralreel/tls/" <<<"$hosts"
}

# enable_tls node HOST restarts the node with its current configuration, and publishes its URLs from topology.toml.
enable_tls() {
	copy_configuration node "$2" &&
		restart_process node "$2" &&
		coralreel cluster set-urls topology.toml "$(get_name "$2")" --yes
}

#!/usr/bin/env bash
# Runs a shipped proxy without TLS on 127.0.0.1, for one region of the local cluster in $CORALREEL_DIR.
# nginx runs in front of its own HAProxy. It uses every core of its affinity.
#
# Usage: localproxy.sh BINARY haproxy|nginx REGION PORT DIRECTORY
set -euo pipefail
if (($# != 5)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
binary=$1 proxy=$2 region=$3 address=127.0.0.1:$4 directory=$5
deploy_directory=$(dirname "$0")/../deploy
mkdir -p "$directory"
socket_path=$directory/haproxy.sock haproxy_address=$address
if [[ $proxy == nginx ]]; then haproxy_address=$socket_path; fi
sed -E -e "s|bind :443.*|bind $haproxy_address mode 666|; /default-server ssl|(user|group) haproxy/d" \
	-e 's/maxconn 104000/maxconn 8000/; s/maxconn 100000/maxconn 7500/' \
	"$deploy_directory/haproxy/haproxy.cfg" >"$directory/haproxy.cfg"
"$binary" routes --region "$region" "$directory/haproxy.cfg"
if [[ $proxy == haproxy ]]; then exec haproxy -db -f "$directory/haproxy.cfg"; fi

sed -E "s/listen 443.*/listen $address reuseport;/; /ssl_/d; s|/run/haproxy/coralreel.sock|$socket_path|" \
	"$deploy_directory/nginx/coralreel.conf" >"$directory/coralreel.conf"
processes="worker_processes $(nproc); user $(id -un) $(id -gn)"
if (($(nproc) == 1)); then processes='master_process off'; fi # proxies.sh measures the children of this process.
cat >"$directory/nginx.conf" <<CONFIGURATION
daemon off; $processes; pid nginx.pid; error_log error.log; events { worker_connections 16000; }
http { $(printf '%s_temp_path .; ' client_body proxy fastcgi uwsgi scgi) access_log off; include coralreel.conf; }
CONFIGURATION
trap 'jobs -pr | xargs -r kill; wait' EXIT
haproxy -db -f "$directory/haproxy.cfg" &
nginx -p "$directory" -c "$directory/nginx.conf" &
wait -n

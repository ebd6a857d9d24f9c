#!/usr/bin/env bash
# Runs bench/s3 on a new local cluster with one gateway, and on one MinIO server, in turn for each workload.
# The CPU time of Coralreel is that of the gateway with its SQLite index, and of every node and controller.
#
# Usage: s3.sh BINARY_DIRECTORY small|real...       after go build -o BINARY_DIRECTORY/ ./cmd/... ./bench/s3
#   MINIO=PATH           the MinIO binary; without it, only Coralreel runs
#   GENERATOR=PATH       the binary of bench/s3 (default BINARY_DIRECTORY/s3)
#   SERVER_CORES=0-7     the cores of all servers
#   GENERATOR_CORES=8-31
#   SMALL_OBJECTS=10000  REAL_OBJECTS=300  DURATION=8s
#   DEV_FLAGS='...'      further flags of `coralreel dev up`
#   BASE_PORT=7000       the first of 1,000 free ports
#   TMPDIR=PATH          where both store their data; real size needs 20 GB
set -euo pipefail
if (($# < 2)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
binaries=$1
shift
server_cores=${SERVER_CORES:-0-7}
base_port=${BASE_PORT:-7000}
minio_address=127.0.0.1:$((base_port + 998))
minio_pid=
read -ra dev_flags <<<"${DEV_FLAGS-}"
directory=$(mktemp -d)
export CORALREEL_DIR=$directory/cluster

stop_servers() {
	"$binaries/coralreel" dev down >/dev/null || true
	[[ -z $minio_pid ]] || kill "$minio_pid"
	wait
	rm -rf "$directory"
}
trap stop_servers EXIT

query_cluster() { jq -r "$1" "$CORALREEL_DIR/cluster.json"; }

# Arguments: a label, an endpoint, process IDs, and those of bench/s3.
run_generator() {
	taskset -c "${GENERATOR_CORES:-8-31}" "${GENERATOR:-$binaries/s3}" -duration "${DURATION:-8s}" \
		-endpoint "$2" -pids "$3" -bucket "$size" -size "$size" -objects "$object_count" "${@:4}" |
		sed "s/^/$1 $object_count $size /"
}

run_coralreel() {
	run_generator coralreel "$(query_cluster .s3.url)" \
		"$(query_cluster '(.nodes + .controllers + .s3.gateways)[].pid')" "$@"
}

run_both() {
	run_coralreel "$@"
	[[ -z $minio_pid ]] || run_generator minio "http://$minio_address" "$minio_pid" "$@"
}

taskset -c "$server_cores" "$binaries/coralreel" dev up --s3 --detach --base-port "$base_port" \
	--nodes-per-region 4 --set stripe.width=4 "${dev_flags[@]}" >/dev/null
AWS_ACCESS_KEY_ID=$(query_cluster .s3.access_key)
AWS_SECRET_ACCESS_KEY=$(query_cluster .s3.secret_key)
CORALREEL_S3_CONFIG=$(query_cluster '.s3.gateways[0].config_file')
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY CORALREEL_S3_CONFIG
if [[ -n ${MINIO-} ]]; then
	MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
		taskset -c "$server_cores" "$MINIO" server --quiet --address "$minio_address" "$directory/minio" >/dev/null &
	minio_pid=$!
	curl -fs --retry 30 --retry-delay 1 --retry-all-errors "http://$minio_address/minio/health/cluster"
fi

for size; do
	if [[ $size == small ]]; then
		object_count=${SMALL_OBJECTS:-10000}
		run_both create >/dev/null
		run_both -connections 512 put
		run_both -connections 64 get get-header list
		run_coralreel -connections 64 -read-key "$("$binaries/coralreel-s3" bucket read-key small)" get-read
		(
			# Unlike the root key, this one is subject to the bucket's policy.
			eval "$("$binaries/coralreel-s3" key create)"
			"$binaries/coralreel-s3" key grant "$AWS_ACCESS_KEY_ID" small --prefix v/ --read --write --list >/dev/null
			run_coralreel -connections 64 get | sed 's/ get / get-with-policy /'
		)
		run_both delete
	else
		object_count=${REAL_OBJECTS:-300}
		run_both create >/dev/null
		run_both -connections 16 put
		"$binaries/coralreel-s3" bucket redirect real "$(query_cluster '.nodes[0].url')" >/dev/null
		# The hot set of mix.sh fits in the default caches, and the whole library does not.
		for object_count in 24 "$object_count"; do
			run_both get
			run_coralreel -read-key "$("$binaries/coralreel-s3" bucket read-key real)" get-read
		done
		object_count=60
		run_both -connections 16 multipart
		object_count=2
		run_both -connections 1 -size 256MiB put
	fi
done

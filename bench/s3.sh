#!/usr/bin/env bash
# Runs bench/s3 on a new local cluster with one gateway, and on one MinIO server, in turn for each workload.
# The CPU time of Coralreel is that of the gateway with its database, and of every node and controller.
#
# Usage: s3.sh BINARY_DIRECTORY small|real|large...       after go build -o BINARY_DIRECTORY/ ./cmd/... ./bench/s3
#   MINIO=PATH           the MinIO binary; without it, only Coralreel runs
#   GENERATOR=PATH       the binary of bench/s3 (default BINARY_DIRECTORY/s3)
#   SERVER_CORES=0-7     the cores of all servers
#   GENERATOR_CORES=8-31
#   SMALL_OBJECTS=10000  REAL_OBJECTS=300  DURATION=8s
#   ROUND_COUNT=1        repeats the GETs of all real-size objects, during which the nodes' caches go on filling
#   DEV_FLAGS='...'      further flags of `coralreel dev up`
#   TLS=1                clients reach both servers over TLS; needs openssl, and omits redirects
#   POSTGRES=1           keeps the index in a new PostgreSQL server
#   REDIRECT=nodes       the target of `coralreel-s3 bucket redirect`
#   BASE_PORT=7000       the first of 1,000 free ports
#   TMPDIR=PATH          where both store their data; real size needs 20 GB
set -euo pipefail
if (($# < 2)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
binaries=$1
shift
taskset -cp "${SERVER_CORES:-0-7}" $$ >/dev/null
base_port=${BASE_PORT:-7000}
minio_address=127.0.0.1:$((base_port + 998))
minio_pid=
database_pid=
scheme=http
read -ra dev_flags <<<"${DEV_FLAGS-}"
directory=$(mktemp -d)
export CORALREEL_DIR=$directory/cluster

# shellcheck source=bench/postgres.sh
source "$(dirname "$0")/postgres.sh"

stop_servers() {
	"$binaries/coralreel" dev down >/dev/null || true
	[[ -z $minio_pid ]] || kill "$minio_pid"
	stop_postgres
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
	run_generator coralreel "$(query_cluster .s3.url | sed "s/^http/$scheme/")" \
		"$database_pid $(query_cluster '(.nodes + .controllers + .s3.gateways)[].pid')" "$@"
}

run_both() {
	run_coralreel "$@"
	[[ -z $minio_pid ]] || run_generator minio "$scheme://$minio_address" "$minio_pid" "$@"
}

if [[ -n ${POSTGRES-} ]]; then
	database=$(start_postgres)
	database_pid=$(head -n 1 "$directory/postgres/data/postmaster.pid")
	dev_flags+=(--s3-database "$database")
fi
"$binaries/coralreel" dev up --s3 --detach --base-port "$base_port" \
	--nodes-per-region 4 --set stripe.width=4 "${dev_flags[@]}" >/dev/null
AWS_ACCESS_KEY_ID=$(query_cluster .s3.access_key)
AWS_SECRET_ACCESS_KEY=$(query_cluster .s3.secret_key)
CORALREEL_S3_CONFIG=$(query_cluster '.s3.gateways[0].config_file')
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY CORALREEL_S3_CONFIG
if [[ -n ${TLS-} ]]; then
	scheme=https
	mkdir "$directory/certificates"
	export SSL_CERT_FILE=$directory/certificates/public.crt
	export CURL_CA_BUNDLE=$SSL_CERT_FILE
	openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=benchmark \
		-addext subjectAltName=IP:127.0.0.1 -out "$SSL_CERT_FILE" -keyout "$directory/certificates/private.key" 2>/dev/null
	printf 'tls_certificate_file = "%s"\ntls_key_file = "%s"\n' "$SSL_CERT_FILE" "$directory/certificates/private.key" \
		>>"$CORALREEL_S3_CONFIG"
	"$binaries/coralreel" dev restart s3-0 >/dev/null
fi
if [[ -n ${MINIO-} ]]; then
	MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
		"$MINIO" server --quiet --certs-dir "$directory/certificates" --address "$minio_address" "$directory/minio" >/dev/null &
	minio_pid=$!
	curl -fs --retry 30 --retry-delay 1 --retry-all-errors "$scheme://$minio_address/minio/health/cluster"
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
	elif [[ $size == large ]]; then
		object_count=1
		run_both -size 1 create >/dev/null
		run_both -connections 1 -size 1GiB put
	else
		object_count=${REAL_OBJECTS:-300}
		run_both create >/dev/null
		run_both -connections 16 put
		"$binaries/coralreel-s3" bucket redirect real "${REDIRECT:-nodes}" >/dev/null
		run_both get >/dev/null # The nodes fill their caches for longer than one warm-up.
		# The hot set of mix.sh fits in the default caches, and the whole library does not.
		for object_count in 24 $(seq "${ROUND_COUNT:-1}" | sed "c$object_count"); do
			run_both get
			[[ -n ${TLS-} ]] || run_coralreel -read-key "$("$binaries/coralreel-s3" bucket read-key real)" get-read
		done
		object_count=60
		run_both -connections 16 multipart
	fi
done

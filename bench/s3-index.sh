#!/usr/bin/env bash
# Times the S3 index through one gateway of a new local cluster, with 80 ms between its regions. It stores NAME_COUNT
# names in a new database, and measures listings, and writes and deletions of further keys among those names.
# The first NAME_COUNT objects have 8 bytes, and so no extent. Above 10,007 names, PostgreSQL needs the program psql.
#
# Usage: s3-index.sh BINARY_DIRECTORY sqlite|postgres NAME_COUNT      after go build -o BINARY_DIRECTORY/ ./cmd/... ./bench/s3
#   GENERATOR=PATH       the binary of bench/s3 (default BINARY_DIRECTORY/s3)
#   WRITE_COUNT=64000    the further keys
#   RUN_COUNT=3          the repetitions of the measurements
#   RECOVERY=1           also times checkpoint, fsck and rebuild, which take 4 minutes at 10 million names
#   BASE_PORT=7000       the first of 1,000 free ports
#   TMPDIR=PATH          where all data is stored; 10 million names need 8 GB, or 17 GB with RECOVERY
set -euo pipefail
if (($# != 3)) || [[ $2 != sqlite && $2 != postgres ]]; then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
binaries=$(realpath "$1")
generator=$(realpath "${GENERATOR:-$binaries/s3}")
engine=$2
name_count=$3
uploaded_count=$((name_count < 10007 ? name_count : 10007))
write_count=${WRITE_COUNT:-64000}
directory=$(mktemp -d)
# shellcheck source=bench/postgres.sh
source "$(dirname "$0")/postgres.sh"
cd "$directory"
export CORALREEL_DIR=$directory/cluster

stop_servers() {
	"$binaries/coralreel" dev down >/dev/null || true
	stop_postgres
	rm -rf "$directory"
}
trap stop_servers EXIT

query_cluster() { jq -r "$1" "$CORALREEL_DIR/cluster.json"; }

# Arguments: a label, and those of bench/s3.
run_generator() { "$generator" -endpoint "$(query_cluster .s3.url)" -size 8 "${@:2}" | sed "s/^/$1 /; s/ MB.s=[0-9]*//"; }

# Arguments: a label, and those of coralreel-s3.
time_command() {
	local TIMEFORMAT="$* seconds=%1R"
	{ time "$binaries/coralreel-s3" "${@:2}" >/dev/null; } 2>&1
}

copy_rows() { "$generator" -size 8 -objects "$name_count" -copy-rows "$1"; }

copy_sqlite_rows() { copy_rows "$CORALREEL_DIR/data/s3/index.db"; }

run_sql() { psql --no-psqlrc --set ON_ERROR_STOP=1 "$database"; }

# The primary key is built last, with pages that are as full as scattered insertions leave them.
copy_postgres_rows() {
	run_sql <<<"ALTER TABLE s3_rows DROP CONSTRAINT s3_rows_pkey"
	copy_rows "$database"
	run_sql <<-SQL
		SET maintenance_work_mem = '1GB';
		ALTER TABLE s3_rows ADD PRIMARY KEY (row_key) WITH (fillfactor = 70);
		VACUUM ANALYZE s3_rows;
		CHECKPOINT;
	SQL
}

measure_requests() {
	local listing=list connection_count
	((name_count < 1000000)) || listing=list-sample
	run_generator "$engine" -objects "$name_count" "$listing" list-prefixes
	for connection_count in 4096 8192; do
		run_generator "$engine $connection_count" -key-suffix ".$1.$connection_count" -objects "$write_count" -connections $connection_count put
		run_generator "$engine" -key-suffix ".$1.$connection_count" -objects "$write_count" -connections 64 delete
	done
	run_generator "$engine 5KB" -key-suffix .new -objects $((write_count / 4)) -connections 1024 -size 5KB put
	run_generator "$engine 5KB" -key-suffix .parts -objects $((write_count / 16)) -connections 1024 -size 5KB multipart
	run_generator "$engine" -key-suffix .new -objects $((write_count / 4)) delete >/dev/null
	run_generator "$engine" -key-suffix .parts -objects $((write_count / 16)) delete >/dev/null
}

database_flags=()
if [[ $engine == postgres ]]; then
	database=$(start_postgres)
	database_flags=(--s3-database "$database")
fi
"$binaries/coralreel" dev up --s3 --detach --base-port "${BASE_PORT:-7000}" --region-rtt 80ms \
	--nodes-per-region 4 --set stripe.width=4 "${database_flags[@]}" >/dev/null
AWS_ACCESS_KEY_ID=$(query_cluster .s3.access_key)
AWS_SECRET_ACCESS_KEY=$(query_cluster .s3.secret_key)
CORALREEL_S3_CONFIG=$(query_cluster '.s3.gateways[0].config_file')
CORALREEL_TOKEN=$(query_cluster .token)
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY CORALREEL_S3_CONFIG CORALREEL_TOKEN
run_generator fill -objects "$uploaded_count" -connections 4096 create put >/dev/null
if ((name_count > uploaded_count)); then
	"$binaries/coralreel" dev kill s3-0 >/dev/null
	"copy_${engine}_rows" >/dev/null
	"$binaries/coralreel" dev restart s3-0 >/dev/null
	run_generator fill -key-suffix .new -objects 1 put delete >/dev/null # The first write after a restart can take seconds.
	"$binaries/coralreel-s3" checkpoint --trust-database >/dev/null # The journal lacks the copied rows.
fi
echo "$engine preparation seconds=$SECONDS"
for ((run_index = 0; run_index < ${RUN_COUNT:-3}; run_index++)); do
	measure_requests $run_index
done
if [[ -n ${RECOVERY-} ]]; then
	time_command "$engine" checkpoint
	time_command "$engine" fsck
	"$binaries/coralreel" dev kill s3-0 >/dev/null
	rm -f "$CORALREEL_DIR"/data/s3/index.db*
	time_command "$engine" rebuild --replace
fi

#!/usr/bin/env bash
# Times the S3 index through one gateway of a new local cluster, with 80 ms between its regions. It stores NAME_COUNT
# names in SQLite, and measures writes of further keys among them, listings and the recovery commands. It then
# rebuilds the index in a new PostgreSQL server, and repeats those measurements. Last, four gateways store extents.
# The first NAME_COUNT objects have 8 bytes, and so no extent. Above 10,007 names, it needs the program sqlite3.
#
# Usage: s3-index.sh BINARY_DIRECTORY NAME_COUNT      after go build -o BINARY_DIRECTORY/ ./cmd/... ./bench/s3
#   GENERATOR=PATH       the binary of bench/s3 (default BINARY_DIRECTORY/s3)
#   WRITE_COUNT=100000   the further keys
#   BASE_PORT=7000       the first of 1,000 free ports
#   TMPDIR=PATH          where all data is stored; 10 million names need 17 GB
set -euo pipefail
if (($# != 2)); then
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
fi
binaries=$(realpath "$1")
generator=$(realpath "${GENERATOR:-$binaries/s3}")
name_count=$2
uploaded_count=$((name_count < 10007 ? name_count : 10007))
write_count=${WRITE_COUNT:-100000}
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

# Copies the uploaded rows to the remaining keys of bench/s3, which takes a fraction of the time of uploads.
# The first checkpoint adds them to the journal.
copy_rows() {
	"$binaries/coralreel" dev kill s3-0 >/dev/null
	sqlite3 -bail "$CORALREEL_DIR/data/s3/index.db" >/dev/null <<-SQL
		PRAGMA journal_mode = OFF;
		PRAGMA cache_size = -1000000;
		CREATE TEMP TABLE uploaded AS SELECT * FROM s3_rows WHERE row_key > CAST('o' AS BLOB);
		INSERT INTO s3_rows
			SELECT CAST(substr(row_key, 1, 9) || printf('v/%04x/%d.mp4', value * 40503 % 65536, value) AS BLOB), summary, content
			FROM generate_series($uploaded_count, $name_count - 1) CROSS JOIN uploaded
			ON uploaded.rowid = 1 + value % $uploaded_count;
		UPDATE s3_usage SET object_count = $name_count, object_bytes = 8 * $name_count;
		PRAGMA journal_mode = WAL;
	SQL
	"$binaries/coralreel" dev restart s3-0 >/dev/null
}

measure_engine() {
	local listing=list
	((name_count < 1000000)) || listing=list-sample
	run_generator "$1" -objects "$name_count" "$listing" list-prefixes
	time_command "$1" checkpoint
	time_command "$1" fsck
	run_generator "$1" -key-suffix .new -objects 1 put delete >/dev/null # The first write after a rebuild takes seconds.
	run_generator "$1" -key-suffix .new -objects "$write_count" -connections 4096 put
	run_generator "$1" -key-suffix .new -objects "$write_count" -connections 64 delete
	run_generator "$1 5KB" -key-suffix .new -objects $((write_count / 4)) -connections 1024 -size 5KB put
	run_generator "$1 5KB" -key-suffix .parts -objects $((write_count / 8)) -connections 1024 -size 5KB multipart
	run_generator "$1" -key-suffix .new -objects $((write_count / 4)) delete >/dev/null
	run_generator "$1" -key-suffix .parts -objects $((write_count / 8)) delete >/dev/null
	"$binaries/coralreel" dev kill s3-0 >/dev/null
}

"$binaries/coralreel" dev up --s3 --detach --base-port "${BASE_PORT:-7000}" --region-rtt 80ms \
	--nodes-per-region 4 --set stripe.width=4 >/dev/null
AWS_ACCESS_KEY_ID=$(query_cluster .s3.access_key)
AWS_SECRET_ACCESS_KEY=$(query_cluster .s3.secret_key)
CORALREEL_S3_CONFIG=$(query_cluster '.s3.gateways[0].config_file')
CORALREEL_TOKEN=$(query_cluster .token)
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY CORALREEL_S3_CONFIG CORALREEL_TOKEN
run_generator fill -objects "$uploaded_count" -connections 4096 create put >/dev/null
((name_count == uploaded_count)) || copy_rows
measure_engine sqlite
rm "$CORALREEL_DIR"/data/s3/index.db*
time_command sqlite rebuild
rm "$CORALREEL_DIR"/data/s3/index.db*

database=$(start_postgres)
sed -i "s|^database = .*|database = '${database//&/\\&}'|" "$CORALREEL_S3_CONFIG"
time_command postgres rebuild
"$binaries/coralreel" dev up --s3 --s3-database "$database" --detach >/dev/null
measure_engine postgres

"$binaries/coralreel" dev up --s3 --s3-gateways 4 --detach >/dev/null
started_at=$EPOCHREALTIME
pids=()
for gateway_index in 0 1 2 3; do
	run_generator "" -endpoint "$(query_cluster ".s3.urls[$gateway_index]")" -key-suffix ".$gateway_index" \
		-objects $((write_count / 2)) -connections 1024 -size 5KB put >/dev/null &
	pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid"; done
elapsed_microseconds=$((${EPOCHREALTIME/[.,]/} - ${started_at/[.,]/}))
echo "postgres 5KB four-gateways put objects/s=$((write_count / 2 * 4000000 / elapsed_microseconds))"

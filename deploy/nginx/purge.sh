#!/usr/bin/env bash
# Removes one video and its manifest from the cache of coralreel.conf. Run it 5 s or more after the
# deletion from the cluster, because until then a node may refill the cache.
# Usage: purge.sh ID [CACHE_DIRECTORY]
set -euo pipefail
id="${1:?expected a video ID}"
cache_directory="${2:-/var/cache/nginx/coralreel}"
[[ "$id" =~ ^[A-Za-z0-9_-]{104}$ ]] || { echo "id=$id is not a video ID of 104 characters" >&2; exit 2; }
cd "$cache_directory"

list_cache_keys() {
	echo "/v1/videos/$id/manifest"
	echo "/v1/videos/$id/manifestbytes=0-1048575" # In the configuration of release 0.1.0.
	# A video has at most 1,024 slices of 1 MiB.
	for ((start = 0; start < 1 << 30; start += 1 << 20)); do
		echo "/v1/videos/${id}bytes=$start-$((start + (1 << 20) - 1))"
	done
}

# A cache file is named after the MD5 of its key.
list_cache_keys | while read -r key; do
	digest="$(printf %s "$key" | md5sum)"
	echo "${digest:31:1}/${digest:29:2}/${digest:0:32}"
done | xargs rm -fv

#!/usr/bin/env bash
# Removes one video and its manifest from the cache of coralreel.conf. Run it 5 s or more after the
# deletion from the cluster, because until then a node may refill the cache.
# Usage: purge.sh ID [CACHE_DIRECTORY]
set -euo pipefail
id="${1:?expected a video ID}"
cache_directory="${2:-/var/cache/nginx/coralreel}"
[[ "$id" =~ ^[A-Za-z0-9_-]{104}$ ]] || { echo "id=$id is not a video ID of 104 characters" >&2; exit 2; }
cd "$cache_directory"

# A cache file is named after the MD5 of its key. One that is still being filled has a suffix.
for key in "/v1/videos/$id" "/v1/videos/$id/manifest"; do
	digest="$(printf %s "$key" | md5sum)"
	path="${digest:31:1}/${digest:29:2}/${digest:0:32}"
	rm -fv "$path".* "$path"
done

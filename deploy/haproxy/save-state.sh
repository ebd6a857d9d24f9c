#!/usr/bin/env bash
# Saves which servers are down, for the HAProxy that a reload is about to start. Needs socat.
#
# Usage: CORALREEL_SERVER_STATE=FILE save-state.sh CONFIGURATION MASTER_SOCKET
set -euo pipefail

# Version 1 of the format, without servers, remains if HAProxy does not answer.
echo 1 >"$CORALREEL_SERVER_STATE"
# HAProxy would restore a server's former port and TLS setting too. So this omits each server whose port in
# field 19 is not that of the new configuration, and the fields after the 20th. A server without a check of its
# own has 0 in field 14. It follows the one that it tracks, and a state of its own could contradict that for good.
states=$(socat -t 5 - "UNIX-CONNECT:$2" <<<'@1 show servers state; quit' | awk '
	NR == FNR { if ($1 == "server") { sub(/.*:/, "", $3); ports[$2] = $3 }; next }
	$1 != "#" && $14 != 0 && $4 in ports && $19 == ports[$4]' "$1" - | cut -d ' ' -f 1-20)
echo "$states" >>"$CORALREEL_SERVER_STATE"

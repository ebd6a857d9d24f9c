# TLS on the HTTP listeners by default

## Problem
`init` left both listeners on plain HTTP, on all interfaces, and stored `http://` URLs in the map for good.

## The certificate
| Option | Result |
| --- | --- |
| Add the host to `process.crt` | No new file, but a key handed to a proxy would be a cluster member. Rejected |
| A second CA for listeners | A second rotation, and a second file for clients. Rejected |
| A second leaf under the same CA | Chosen |

The leaf has only the server usage, which peers' servers refuse, and lacks `coralreel.internal`, which peers' clients require.
0.1.0 makes both checks already, so mixed clusters are safe too. nginx verifies a whole upstream against one name, hence
`node.coralreel.internal` in every leaf. A renewal reads the hosts from the previous certificate, so rotation needs no topology.

## Existing clusters
A topology of 0.1.0 has no `plaintext` key, so the new default would make `init --add` call `https://` on plain nodes.
Demanding the key would break a working file, and trying both schemes would send the token in clear text to a TLS cluster.
Added nodes therefore follow the cluster: `init --add` looks for listener certificates in the output directory, and `cluster add`
at the URLs in the map. An operator who kept only `authority/` of a plain cluster must write the key.

A listener that serves both schemes during a conversion would spare clients a cut-over, but needs protocol sniffing in two servers.
It was not built. A node could also report its own URLs, but it does not know the name of a proxy in front of it.

## Trust in the commands
Six packages create HTTP clients. `--ca-file` validates the file and sets `SSL_CERT_FILE` for the process, instead of passing a pool through each.
The variable alone ignores a missing file, and in the operator's shell it would change what every other program trusts.

## Runbooks
`jq -e` 1.6 exits with 0 on empty input, which is how the upgrade check passed. A test now runs every command block against stubs and fails each
call in turn. On the 0.1.0 manual it also found that a failed `tar` gave a successful backup, and that a failed restart ended
a loop with status 0. By reading: `systemctl reload` succeeds although the process rejects its credentials, so the runbook checks the log.

The command blocks were also run unchanged against 12 real processes, with shell functions for `ssh`, `rsync` and systemd: create on 0.1.0,
upgrade, enable TLS, rotate the CA. A 60 MB video from 0.1.0 read back over TLS, and Prometheus scraped all 15 targets.
The CPU cost of TLS on the read path was not measured here; the published figures are for plain HTTP.

## Stripe width
The default is the machine count of the smallest region, up to 9. Keeping one machine spare would let repair replace a dead one by itself, but
at 9 machines stores 1.85 instead of 1.80 bytes per byte for good, and at 4 machines 3.0 instead of 2.4. A spare can be added later and the width cannot, so `init` only says when there is none.

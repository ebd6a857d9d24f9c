# Certificate expiry

## Problem
Connections between processes outlive their certificates. So a cluster with expired certificates looked healthy, `status` said
"Safe to stop: yes", and the stopped node could not start. A reload also accepted an expired listener certificate.

## Options
| Option | Result |
| --- | --- |
| Report the expiry of the certificates in memory | Misses the case after a refused reload: memory is valid, and the files that a start reads are not |
| Each process rereads its files for every report | Chosen. It also finds a missing key or a damaged token file. The metric reads only memory |
| Refuse to start with an expired listener certificate | One supplied certificate often covers all nodes, so a power loss would also stop repair. Rejected: only a reload refuses it |
| `degraded` from 30 days before the expiry | Permanent for short-lived certificates. The early finding leaves the verdict `healthy` |

A node is also unsafe to stop if its certificate expires within an hour, or if any other node's does: a restarted node needs new connections to its peers.
The alert starts at 28 days, because ACME clients renew at 30.

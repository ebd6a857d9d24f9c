# Behind HAProxy, the S3 gateway reset a steady slow download

**Found by** an independent test of the gateway. 28 of 28 downloads at 8 to 32 kB/s were truncated, and none without the proxy.

**Cause.** The gateway [measures progress by its peer's acknowledgements](../s3/slow-download-was-reset.md). HAProxy read from it only once a third of a send buffer of 4 MiB was free,
and its kernel opened the window only once much of the receive buffer was. A slow viewer needs over 30 s for that.

**Fix.** `tcp_notsent_lowat` in `60-coralreel-s3-proxy.conf` bounds the first buffer, and `tune.rcvbuf.server` the second. The same test then lost 0 of 12 downloads, and 12 of 12 before.
With that kernel setting, a viewer on loopback read at most this much between two acknowledgements at the gateway, in two runs each:

| `tune.rcvbuf.server` | Bytes |
| --- | --- |
| The kernel's choice | 392,000; 472,000 |
| 131072 | 224,000; 296,000 |
| 65536 | 216,000; 224,000 |
| **49152** | 104,000; 104,000, or 3.5 kB/s |
| 32768 | 96,000; 104,000 |

A fixed send buffer would have slowed distant clients. A longer timeout for trusted proxies would have let paused players hold the gateway's downloads for longer.

**Cost.** One download passes at most 96 KiB per round trip between HAProxy and a gateway, which computes to about 100 MB/s at 1 ms.

**The nodes** close no slow read. Behind a proxy one can count as stalled, so it is among the first to be evicted at `http.max_connections`. That was read from the code, and not changed.

**Test.** `TestS3HAProxyShowsTheProgressOfASlowDownload` fails without either setting.

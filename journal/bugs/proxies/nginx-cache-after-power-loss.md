# nginx's cache after a power loss

**Problem.** nginx renames a cache file without syncing it, and never compares its size with `Content-Length`. After a power loss, Chromium took 2.7 of 12 MB as a complete `200` over HTTP/2.

| Option | Outcome |
| --- | --- |
| A cache key that changes at each boot | It would need no second file. But stock nginx has no such variable that its workers share, and `purge.sh` must compute the key |
| A tmpfs | The cache would be limited to memory |
| A mount with `sync` | Every write of a fill would block a worker |
| A `tmpfiles.d` rule | It can run before a cache disk is mounted, and nginx starts even if it fails |
| A drop-in that empties the cache before each start | Chosen. It waits for the mount, and its failure stops the start |

**Cost.** A restart loses the cache, whose entries expire within an hour anyway. A reload keeps it.

**Test.** `TestNginxServesNoTruncatedCacheFileAfterPowerLoss` runs the drop-in's commands. No test boots systemd.

**Later.** [The proxies for a region of 800 nodes](../../proxies-at-scale.md) supersede this entry.

# HAProxy held a download on a hung node for 10 minutes

**Found by** an evaluation with Chromium, whose view stayed frozen behind both proxies. A player resumes with `Range` only after its response has ended.

**Cause.** After the response's header, only `timeout server` could end it, and that must allow minutes for a chunk on a slow link.

| Considered | Why not |
| --- | --- |
| A `timeout server` of 15 s for reads | It truncates the reads of a slow link, and 2.6 has one timeout for the header and the body |
| `on-marked-down shutdown-sessions` | It ends the downloads of a draining node, and the reads that were about to move |
| The same with `disable-on-404` | One late check would remove an overloaded node, and `use-server` still selects a draining one |
| TCP keepalive | The kernel of a paused process answers it |
| A Lua task | A further file to install, and a build option of HAProxy |

**Fix.** The backend `hung_transfers` has a check for each node, every 5 s. It posts `action=shutdown` to HAProxy's own statistics page, through the relay.
The rules accept only that form, and only for a node that has left a request unanswered for 10 s. A stopping node answers nothing for up to 20 s while it ends its transfers,
so the limit is 30 s if the node's last `/healthz` failed. A full HAProxy accepts no such request, and so ends nothing.

**What failed on the way.**

- With `inter 5s` alone, HAProxy spread the first checks of all backends over 5 s instead of 100 ms, and four tests of a start beside hung nodes failed. The spread follows `fastinter`.
- `error-status L7OKC` saved two of the three requests of each check, but logged every healthy node as stopping, and the backend as empty.
- A regular expression ends at a NUL byte, and the statistics page does not, so a form could name a second node.

**Cost.** 0.6 requests a second for each node inside HAProxy, beside its 4.3 health checks. The worker that a reload replaces runs no checks, so its downloads still wait.

**Tests.** `TestProxiesEndADownloadWhoseNodeHangs`, `TestHAProxyKeepsASilentDownloadOnANodeThatIsNotHung`, `TestHAProxyRelayAcceptsNoOtherAdministration`.

# Failing requests in the status

## Problem

On full links `status` said `HEALTHY` while 105 of 224 reads got `503`. Every check looked at nodes, disks or records, and none at
what clients get. A report had only counters since the node's start, which cannot say whether requests fail now.

## Options

None of the first three was built.

| Option | Outcome |
| --- | --- |
| Collect twice, and subtract | Doubles the cost of a status, and misses failures that ended a second earlier |
| A ring of counters in the gateway | Adds a clock read and an atomic operation to every cache hit |
| Open a window at a node's first failure | Costs nothing, but nodes without failures give no total, so the share is too high |
| Sample the gateway's own metrics every 10 s, and keep three samples | Chosen: a window of 20 to 30 s, and no cost per request |

The count of `5xx` responses was the wrong numerator, for the alert too. It includes a player that leaves during a cold read, and
omits a read that is aborted after its header. `coralreel_http_failed_requests_total` has neither defect, and carries the reason.

The threshold is the 0.1% of the service limits, per region and kind, so that reads do not hide failing uploads. `UNAVAILABLE` needs a
quarter and ten failures, because one failed request on an idle cluster is 100%.

## Check

With 12 processes and links of 2 Mbit/s, 120 simultaneous cold reads of 250 KB gave `UNAVAILABLE`: "99 of 124 reads in east failed in the
last 30s", with saturation as the cause. The client counted 99 too; the other 4 reads were readiness probes. The verdict then returned to
`HEALTHY`. `TestStatusReportsReadsRefusedOnFullLinks` keeps this, with five clients that leave early and must not count.

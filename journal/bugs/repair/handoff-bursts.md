# A handoff exceeded the repair rate

An independent test of the operator's tools saw a drain hand off 19 to 29 MiB in 4 s at `repair.bytes_per_second=1MiB`.

Eight groups each sent a batch before the limiter was charged. Their batches now add up to one burst of the limiter, or to one record each, so a low rate makes them smaller.
Charging first was rejected: retries against a holder that cannot store would use up the rate that repair needs.

Test: `TestHandoffKeepsRateLimit`.

# Demoting a large video exceeded the memory bound

An independent stress test demoted videos of 1,000 MiB one at a time, at width 3. An encoder reached 3 GiB, against a bound of 2.25 GiB.

The encoder allocated all fragments of its region at once, which at width 3 is the video's whole size, and the previous buffer was not yet collected.
Repair did the same for the empty slots of a region.

The encoder now reads such a video in passes of at most 352 MiB of fragments, whose fingerprints must agree. Repair computes only as many of its neighbors' fragments as fit.
A video of 1 GiB costs three encodings at width 3, and two at width 9. Up to the default `upload.max_bytes` there is one pass.

A fragment still travels as one message, so a holder's memory grows with the encoders that send to it at once. Streaming would need staged fragments in the store.

Test: `TestLargeVideoIsEncodedInPasses`.

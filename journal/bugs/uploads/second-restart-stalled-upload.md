# An upload that restarted twice stalled

**Found by** an independent test of client histories.

**Symptom.** One region's disks filled after 34 of 36 MiB. The `201` came 51 s after the last byte, against 5 s in 0.3.0.

**Cause.** The third transfer asked every holder of the second for each chunk in turn, although that transfer had sent only the first few. It also read one chunk per round trip.

**Fix.** A transfer counts the chunks that it has sent, and is asked for no others. Up to 16 chunks are read back at once, as far as the gateway's replay budget has room.
The same run on local processes now takes 1.5 s.

**Cost.** None in memory. While other uploads hold the whole replay budget, chunks are still read back one at a time.

**Test.** `simulation.TestUploadThatRestartsTwiceEndsWithinClientTimeout`.

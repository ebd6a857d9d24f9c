# `status` blamed a controller's disk after a cut

**Found by** an independent test of the command line: within 0.5 s of the end of a cut of 6 s or more, 5 of 8 statuses said that the returning controller "may be stalled".

**Cause.** A controller counts as stalled if it names a leader, but its probe has failed for 5 s. The time without a quorum counted towards those.

**Fix.** The timeout restarts each second while etcd names no leader. A member that stalls while it names a leader is detected as before; [one that names none](controller-stall-in-election.md) never was. **Cost:** none.

**Test.** `TestTimeWithoutQuorumIsNoStall`.

# Releases came later than the idle timeout

An independent test of request histories saw replicas up to 18.5 half-lives after the last read, against a promise of 16. The half-life was 5 s.

The replica became due at the timeout, and then waited for its node's next small batch, and for the coordinators of a lower rank.
It is now due one half-life earlier, but at most 40 s, and from then on its region's owner starts at its next scan.
That costs up to one more batch per scan, for watched videos only.

Test: `TestIdleVideoIsReleasedByItsTimeout`.

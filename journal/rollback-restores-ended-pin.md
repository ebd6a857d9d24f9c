# A pin that ended during a rollback returns with the upgrade (open)

**Found by** an independent review of tiering. After `promote`, a rollback to 0.3.0, `demote` and an upgrade, the video has its replicas again until the pin expires.

**Cause.** Release 0.3.0 ends a pin only in the heat snapshot. It leaves the stored value `pins` unchanged, which supersedes the snapshot after the upgrade.

**Not fixed.** No fix was tried. A snapshot also lacks a pin that was set just before a crash, so its absence there does not justify discarding it. Repeat `demote` after the upgrade.

**Test.** `TestPinEndedDuringRollbackStaysEnded`, an expected failure that restores the earlier value instead of running 0.3.0.

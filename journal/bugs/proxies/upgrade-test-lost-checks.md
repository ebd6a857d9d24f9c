# The upgrade test had lost three checks

**Found by** an independent review of the tests, against those of 0.5.0.

**Cause.** The test moved from release 0.4.0 to 0.5.0, which permits settings. It no longer met format version 1, at which `cluster set` is refused, and it polled until `status` showed no drift.

**Fix.** The subtest `from 0.4.0` of `TestRollingUpgradeAndRollback` restarts a cluster of 0.4.0 with 0.5.0, and then under load with this release, and finalizes from version 1.
It expects the refusal beside the previous release and after the last restart. The check for drift precedes the change of a setting, and makes one attempt.

# A drop succeeded although a failed volume kept the record

**Found** by `TestErrorAtEveryWrite`, which was then given an exception for it. A review of loosened tests listed that.

**Cause.** A failed volume counts as empty. If it failed just before a drop, the drop found nothing and succeeded, and the record returned with the volume.

**Fix.** A drop of a record that only a failed volume has returns `ErrUnavailable`.

**Cost.** A release or handoff that races with a disk failure reports one error. A volume that returns can still bring surplus records, which are handed off again.

**Tests.** `TestErrorAtEveryWrite` has its original form, and `TestDeadDiskFailsVolumeAndDeletesNothing` expects the error.

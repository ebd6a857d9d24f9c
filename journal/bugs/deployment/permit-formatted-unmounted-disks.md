# A format permit formatted disks that had failed to mount

**Found by** a review of the warnings that stand in for guards. If the machines rebooted while a permit was valid, each empty mount point was formatted as a lost disk.
With all of them empty, a new cluster started, and acknowledged uploads that the next mount hid.

**Cause.** A permit says that the operator has checked the empty volumes, but it outlived that check by up to 24 hours.

**Fix.** A permit has its time of issue, and is void on a machine that has booted since. A time of issue in the future is refused, which the first fix omitted. Nothing in a pod can tell an empty disk from its mount point:
both are bind mounts, and some provisioners use directories of the root file system.

**Cost.** A machine that starts after the permit, as under an autoscaler, needs a new one. An operator who issues a permit while a disk is unmounted still formats the mount point, as with `--replace`.

**Tests.** `TestBootVoidsAFormatPermit`. No test reboots a machine: it dates the permit before the real boot.

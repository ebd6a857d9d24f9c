# The stored pins broke a rollback to 0.3.0

**Found by** an independent review of tiering, and an independent test of the operator's tools.

| Symptom | Cause |
| --- | --- |
| After `promote`, a rollback, `demote` and an upgrade, the video had its replicas again | Release 0.3.0 ends a pin only in the heat snapshot. It kept the value `pins`, which superseded the snapshot after the upgrade |
| With over about 21,400 pins, a rolled-back node saved no state. After a drain, a loss within the budget and a restart, 38 to 47 of 100 videos were unreadable | That value counted against the older limit of 1 MiB for all values |

**Fix.** `STATE` stores `pins` in a field that older releases ignore, and so discard at their first write. The heat snapshot goes there too if it would leave them too little room.
An upgrade adopts the snapshot's pins, as from any node of 0.3.0.

**Cost.** A rollback loses the pins that no snapshot has, as after a crash. With values above 896 KiB, or about 55,000 pins, it loses the node's heat and all its pins.

**Tests.** `blobstore.TestOlderReleasesSeeNeitherPinsNorOversizedHeat`, and `simulation.TestPinEndedDuringRollbackStaysEnded` for the upgrade after that.

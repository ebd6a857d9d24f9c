# Drained nodes that were switched off counted as a mass failure

**Found by** a reading of the failure detector. With five of a region's ten machines drained and switched off, but not yet removed, a sixth that failed was never marked down, and so never repaired.

**Cause.** A drained node keeps the state `draining` and is never marked down, so the mass-failure rule counted it as silent for good.

**Fix.** The rule leaves out a silent node whose drain has ended, both as a silent machine and as a member. One that still holds a slot counts as before.

**Cost.** None. The region is judged as it would be after the removal of those nodes.

**Test.** `TestDrainedMachinesAreNoMassFailure`.

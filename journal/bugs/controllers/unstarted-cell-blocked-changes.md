# A cell that never started blocked every change

**Found by.** An independent test of membership.

**Symptom.** A cell with over two thirds of the nodes never started. After a rolling restart of the controllers, every change failed, its own removal included.

**Cause.** A controller commits nothing until a third of the serving nodes have reported their epochs, and it forgot that at a restart.

**Fix.** A controller takes a sufficient sample over from another, with its highest epoch. After a restart of all, a change with `--accept-data-loss` needs the sample only among the nodes that remain. Silent drained nodes no longer count.

**What failed.** Leaving out every silent cell would let one small cell with an old map vouch for a large cluster.

**Test.** `TestSilentCellIsRemovedAfterRestartsOfTheControllers`. Nodes that have yet to join [no longer count](../../independent-check-of-fence-and-repair.md) either.

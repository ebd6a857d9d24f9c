# One disk at two paths erased itself

**Found** by independent tests of storage and of deployments. With a second mount or a symbolic link, a node opened one disk as two volumes,
took every record for a duplicate, and erased the only copy. A rolling restart destroyed 60 of 60 cold videos while the status said `HEALTHY`.

**Cause.** Only the path strings were compared. `LOCK` was a process-wide `fcntl` lock, which does not exclude its own process.

**Fix.** `LOCK` is an open file description lock, which conflicts with any other open of the file, and with the lock of earlier releases. It precedes every write,
so the second volume fails. `node --check`, `--initialize` and `--replace` compare device and inode, and name both paths.
Comparing the volumes' secrets was rejected: two disks that began as copies of each other hold different records, and both must open.

**Cost.** Which of the two paths is reported as failed can differ between starts.

**Tests.** `TestDiskAtTwoPathsOpensOnce`, `TestCheckDirectoriesRefusesTwoPathsOfOneDirectory`.

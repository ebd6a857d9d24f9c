# A controller panicked when its member was removed during a read

**Found by** the controllers' own tests on a busy machine.

**Cause.** etcd stops itself and closes its database when its member is removed. A read of the map in that moment dereferenced a closed transaction.

**Fix.** Each read runs on a goroutine that etcd's stop waits for, and fails once that stop has begun.

**Cost.** None.

**Tests.** `TestReadFailsOnceEtcdHasStoppedItself`.

# Splitting the store and the S3 index into packages

`blobstore` had 183 files in one namespace, and the S3 `index` about 100, both with tests. A type checker listed, for each file, the names that it uses from every other.
A group of files became a package if it used no name from the rest, after a few declarations had moved. The READMEs of
[the store](../internal/storage/blobstore/diskstore/README.md#packages) and [the index](../internal/s3/index/README.md#packages) list the result.

The formats use `Key` and `ErrCorrupt`, so they could not be imported by the package that defined those. Moving the types down would have changed every caller in the data path.
The implementation moved instead, to `diskstore`, and `blobstore` kept the interface. Only the callers that open disks changed.

| Not extracted | Reason |
| --- | --- |
| The file cache and the disk queues | A cached file closes through its volume, and a queued read uses the volume's monitor, gate and failure. They would need an interface on the read path |
| The log, recovery, reclamation, the ballast and `STATE` | All use the volume and its index. Other files use 58 names of `volume.go` and 68 of `index.go` |
| The S3 index's SQL, collection, `fsck` and rebuild | They share the head, the verified database and the writer. `check.go` alone uses 19 other files |
| The S3 index's client of the cluster | Its hedges and timeouts derive from the constants of the read lease |

`volumedir`, `logformat` and `indexdb` each export 43 to 54 names, fields and methods included. They have no dependency on the rest, but their interfaces are not narrow.

Tests that need a whole store or index stayed with it, so the mutation guards of a subpackage run the tests of its parent.

# A node formatted a network file system that was mounted through FUSE

**Found by** a test of public bug reports, with an rclone mount of a WebDAV server.

**Cause.** The check listed the types to refuse: NFS, CIFS, SMB and five copy-on-write ones. FUSE, CephFS and 9p passed.

**Fix.** It lists the types to accept: ext4 and XFS, and tmpfs and overlayfs for trials. Only formatting checks the type, so existing volumes still open.

**Limit.** ext4 on a network block device looks like a local disk.

**Test.** `TestOnlyUnsuitableFileSystemsAreRefused`.

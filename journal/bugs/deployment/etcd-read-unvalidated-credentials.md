# etcd used credentials that the controller had not accepted

An independent test of the operator's tools gave a controller a new certificate without its key. The reload failed as it should, but etcd could open no connection, and the quorum was lost.
A certificate with a byte order mark passed `--check`, and stopped the next start. A later test found that etcd's port accepted TLS 1.2.

**Cause.** etcd takes only paths, and reads the key pair at every handshake. Its default minimum is TLS 1.2.

**Fix.** etcd gets paths to memory files that hold the validated credentials, and a successful reload replaces them. Its minimum is TLS 1.3.
Copies in the data directory were rejected: they put the private key on another disk, and fail when that one is full.

**Cost.** A controller needs `/proc` and `memfd_create`.

**Tests.** `TestMemoryFilesFollowReload`, and "etcd uses loaded credentials" in `TestDamageScenarios`.

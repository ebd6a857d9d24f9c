# Safe to stop with a certificate that no peer trusts

An independent test of the operator's tools copied an old credentials directory to a node after a rotation of the CA. `status --node` passed, and no peer accepted the restarted node.

The certificate on disk was verified only against the CA beside it. Each process now reports the fingerprints of its issuer and of its trusted CAs, as loaded and as on disk.
A node is safe to stop only if its files and every other running process accept each other. Comparing with the node's own loaded CAs would miss a node that has reloaded the old files,
so that only stands in for peers of older releases. It costs about 150 bytes per process in the status.

Test: `TestNodeWithCertificateOfRetiredCAIsNotSafeToStop`, which also requires every step of a rotation to stay safe.

# A controller that dialed etcd accepted a node's certificate

**Found by.** A review of the journal, which recorded it as a limit.

**Symptom.** Any process of the cluster that answered at a controller's peer URL received its Raft messages. Release 0.4.0 refused it.

**Cause.** etcd fixes `AllowedCNs` at its start, so the list was dropped when controllers could be added. Only the listener got another check.

**Fix.** The dialer has the list again. Each member restarts inside its process once a controller that its list lacks answers polls, and that controller waits for those restarts before it joins.

**What failed.** etcd builds the dialer's transport itself and dials before it returns, so nothing can be set afterwards. A DNS name for controllers in their certificates would need new certificates in an upgrade.

**Cost.** One election when an added controller first starts. A removed controller's name stays in the list until the next start.

**Tests.** `TestDialAcceptsOnlyTheCertificateOfAController`, and the additions in `TestClusterScenarios`.

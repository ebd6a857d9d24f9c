# `aws:SourceIp` and `aws:SecureTransport` described the proxy

**Found by** an independent reading of the manual, which stated it as a limit. An `Allow` for the internal network admitted everybody who came through the load balancer.

**Cause.** Both keys came from the gateway's own connection.

**Fix.** They are unknown, which admits nobody, until `trusted_proxies` [says which peers are proxies](../../s3-policies.md). The supplied HAProxy reports its client. **Cost:** an upgrade step for users of these keys.

**Test.** `TestConditionsDescribeTheClientAndNeverAProxy`, `TestS3HAProxyNamesTheClientWhileTheDatabaseIsSilent`.

# The gateways' HAProxy trusted any certificate of the CA, and dropped stale reads

**Found by** an independent test of the deployment files. A server with a certificate for another name got signed requests. HAProxy stayed root, did not start with one unresolved name,
and answered `503` for a `stale` bucket while the primary database was silent.

**Cause.** `s3.cfg` lacked `verifyhost`, `user` and `init-addr`, which `haproxy.cfg` has. nginx's file verifies the name too. The check of the fallback backend waited 2 s for a poll that fails after 5 s.

**Fix.** Those three settings. The fallback checks `OPTIONS /_health`, which does not ask the database. A longer timeout would have delayed the detection of a hung gateway.

**Test.** `TestS3HAProxyVerifiesTheNameOfAGateway`, `TestS3HAProxyNamesTheClientWhileTheDatabaseIsSilent`, `TestS3DeploymentFiles`.

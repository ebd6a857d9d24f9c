# Who evaluates a bucket policy

**Problem.** Three independent reviews each found a way past a `Deny`. Each had the same cause: the library validated a policy with one piece of code and evaluated it with another,
and the gateway corrected single results from outside. The library's conditions have no hook, so absent, misplaced and unparsable values could not be corrected that way.

| Option | Why not, or why |
| --- | --- |
| Correct each further case in the document that the library gets | It needs a parser for every operator anyway, beside the library's own |
| The library's `PolicyEvaluator` interface | Its result type is not exported, it does not get the request, and anonymous requests skip it |
| Authorize in each method of the backend | A method that forgets the call admits everybody |
| **Evaluate all but the final comparison** | Chosen |

`access.ParsePolicy` is now the only parser. Each condition becomes a closure over its parsed operands, so an accepted policy has nothing left to fail at a request.
For each request the gateway resolves principals, action patterns and conditions, and hands the library a policy without conditions. The library still compares the action and the key,
because only it knows which a route needs. Its validation of `PutBucketPolicy` gets a placeholder. A policy without conditions is resolved once, as before.

**Unknown values.** A condition is true, false or unknown, and unknown counts against the request. That covers a client's address behind a proxy, and `max-keys=` under a numeric operator.

**Proxies.** Detecting a proxy by `X-Forwarded-For` alone would admit everybody behind a TCP balancer or the HAProxy file of 0.5.0, which send none. So the default is "unknown", and `trusted_proxies` states the truth.
The cost: after an upgrade without that setting, a stored `Deny` on `aws:SecureTransport` denies every key but the root key.

**Invalid stored policies** fail closed by statement. Dropping every `Allow` of the bucket would add no safety, because a faulty `Deny` is widened, and would end all its grants.

**Versions.** Amazon separates `s3:GetObject` from `s3:GetObjectVersion`. Here both read the same bytes, so the first covers the second, in a `Deny` and in an `Allow`. Stored grants need no migration.

**Check.** `TestGatewayAgreesWithReferenceEvaluator` sends 6,000 seeded requests under 150 random policies, and compares each answer with an evaluator that shares no code with the gateway.
Five of the library's conformance tests became expected failures: three expect a message that does not name the fault, one expects a `Deny` with the number `not-a-number` to be accepted, and one expects `s3:*Multipart*` to be refused for a bucket.

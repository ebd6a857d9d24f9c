# A lack of memory in `accept` ended a node

An independent test of the S3 gateway's deployment found this by reading. Both HTTP listeners of a node repeated only the errors that Go calls temporary, which `ENOMEM` and `ENOBUFS` are not.

**Fix.** They use the listener that etcd already had, `httputil.RetryAccepts`. It repeats every error until it is closed.

**Tests.** `TestServerOutlastsAFailedAccept` and `TestAcceptIsRetriedUntilClose`.

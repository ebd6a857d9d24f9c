# A failed reload applied the new tokens

An independent test of the operator's tools damaged a listener's key before a reload. The reload failed, but the previous admin token got `401`.

**Cause.** The credentials directory and each listener's key pair were replaced independently.

**Fix.** A reload reads everything first, and replaces all or nothing.

**Cost.** An expired listener certificate must be renewed before tokens can rotate.

**Test.** `TestFailedReloadChangesNothing`.

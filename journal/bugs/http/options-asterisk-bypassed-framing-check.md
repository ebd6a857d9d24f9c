# `OPTIONS *` bypassed the admin listener's framing check

**Found by** a review of the [framing check](../../request-framing.md), before its release.

**Symptom.** After a chunked `OPTIONS *`, its connection accepted ambiguous requests.

**Cause.** The scanner stops at a chunked request, and relies on the handler to close the connection. net/http answered this request without the handler.

**Fix.** The handler gets it too.

**Cost.** The admin listener answers `OPTIONS *` with `400`.

**Test.** `admin.TestAdminListenerRefusesAmbiguousFraming`.

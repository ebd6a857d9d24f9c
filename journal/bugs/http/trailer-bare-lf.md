# A trailer with a bare LF was accepted

**Found by** an independent test of the clients.

**Symptom.** A chunked upload that ended in `0\r\n\n` got `201`, and the bytes after it ran as a second request. A proxy could locate that end elsewhere.

**Cause.** The check of the framing saw only the header, and `net/http` parsed the trailer.

**Fix.** The library still decodes the chunks. The server reads the trailer itself, and refuses a bare LF or CR, a folded line and an invalid field with `400`.

**Cost.** None.

**Tests.** `gateway.TestAmbiguousTrailerIsRefused`, and `httpserver.FuzzReadTrailer` against `net/textproto`.

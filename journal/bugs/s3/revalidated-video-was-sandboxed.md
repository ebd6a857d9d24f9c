# A video's URL stopped playing in Chromium after its first revalidation

**Found by** a test of public bug reports. The first visit played, and 0 of 3 later ones. `video/webm;codecs=vp8,opus`, which browsers record, never played.

**Cause.** The gateway added `Content-Security-Policy: sandbox` unless the response's `Content-Type` equaled a known type. A `304` has no type, and caches copy its fields into the stored response.

**Fix.** A `304` has neither field, so a stored type keeps its own policy. The comparison ignores case and parameters.
Parameters with a slash are still sandboxed, because a browser reads `video/webm;codecs=vp8,text/html` as a list and takes its last type.

**Rejected.** `mime.ParseMediaType` refuses the unquoted comma in `codecs`.

**Tests.** `TestRevalidationChangesNoStoredField` compares every field of a `304` with that of its `200`. `TestOnlyTypesThatRunScriptsAreSandboxed`.

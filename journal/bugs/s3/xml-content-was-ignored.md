# A malformed lifecycle filter expired the whole bucket

**Found by** an independent test of the S3 index's recovery. Another test found that `<Etag>` in a batch delete dropped its condition.

**Cause.** `encoding/xml` skips unknown elements, attributes, text beside elements, the children of a string and a second root, and keeps the last of two values.

**Fix.** Each of the five operations with XML has a schema, against which its document is validated token by token.

**Cost.** A document is parsed twice. An element that S3 does not define gets `400` instead of `501`.

**Tests.** `TestNoOperationIgnoresContentOfItsDocument`, `TestParseLifecycle` and `FuzzValidateDocument`.

# A form stored another field as the object

**Found by** an independent test of reports about other S3 servers.

**Symptom.** With a second file input before `file`, the object had that input's bytes or none, and the form got `204`.

**Cause.** The library takes the first part with a file name for the object, and reads nothing after it. So it also dropped a second file, options after the file,
a transfer encoding, and the first of two values of a field.

**Fix.** `mime/multipart` parses the form again from its first byte, and supplies the file. Anything that would be ignored is refused.

**Cost.** Unlike S3, the gateway refuses an unknown field and an option after the file, which two of the library's tests expect to be ignored. `submit` and `x-ignore-*` still pass.

**Test.** `TestFormStoresOnlyItsFile`.

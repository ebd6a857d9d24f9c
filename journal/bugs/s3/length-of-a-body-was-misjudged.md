# Whole uploads were refused

**Found by** an independent test of the fixes to the S3 gateway.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An anonymous PUT with `Transfer-Encoding: chunked`, as from ffmpeg, got 400 | The library's length of 0 was the limit | Such a body ends with its last chunk, and must match any `x-amz-decoded-content-length` |
| A form without a CRLF after its closing boundary got 400 | The library's limit for the file assumes that CRLF | The limit is two bytes higher |
| A completion with `Size` or `LastModified` in a part got 400 | The schema lacked them | They are accepted, because the ETag identifies the part |

**Not changed.** A plain PUT whose `Content-Length` is below `x-amz-decoded-content-length` is stored, and so is a small form that ends in a boundary without the closing dashes.
Neither is a truncated upload: the body has all of its `Content-Length`, and a file needs a whole boundary after it. Refusing them failed three of versitygw's conformance tests, by which S3 accepts both.

**Tests.** Those in `internal/s3/protocol/bodylength_test.go`.

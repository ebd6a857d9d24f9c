# A form that ended inside a later part's header was accepted

**Found by** restoring a case that a review had found missing from the test of forms' endings.

**Symptom.** A form without its closing boundary got `204` if it ended between the boundary after the file and the end of the next part's header.
The file was whole, but a second file or a late option, which the gateway refuses, was dropped silently.

**Cause.** `mime/multipart` reports the end of its input there as `io.EOF`, like the closing boundary.

**Fix.** The parser's input ends with `io.ErrUnexpectedEOF`, after the line end that is optional behind the closing boundary. Comparing the error without unwrapping it would miss the header, whose `io.EOF` is bare.

**Cost.** None.

**Test.** `TestFormNeedsABoundaryAfterItsFileButNoLineEnd` now cuts the form at every byte after the file.

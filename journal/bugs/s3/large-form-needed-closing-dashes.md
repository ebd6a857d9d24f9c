# A large form that ended with a bare boundary was refused

**Found by** a review, which noticed that the test of forms' endings left out this case. A small file was accepted.

**Cause.** The library limits the file to the body's length less `--boundary--` and a line end. The gateway gave back only the line end.

**Fix.** It also gives back the two dashes.

**What failed.** The first fix refused every form without its closing dashes. The library's conformance suite has such a form as one that S3 accepts.

**Cost.** None.

**Test.** `TestFormNeedsABoundaryAfterItsFileButNoLineEnd`.

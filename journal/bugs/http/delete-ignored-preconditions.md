# A delete ignored `If-Match`

**Found by** an independent test of the video API. `DELETE` with the ETag of another video deleted the video.

**Cause.** Only reads evaluated preconditions.

**Fix.** A delete evaluates `If-Match` and `If-None-Match` with the code of a read, and answers `412`. The ETag follows from the ID, so that needs no lookup.

**Cost.** A program that sent a false precondition now gets `412`.

**Test.** `TestDeleteEvaluatesItsPreconditions`.

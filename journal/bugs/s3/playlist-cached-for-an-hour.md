# A playlist with `Cache-Control: public` could be cached for an hour

**Found by** an independent test of the S3 protocol.

**Cause.** A signed read applied a playlist's default of 0 only if the whole header was absent.

**Fix.** It applies unless the header has a `max-age`.

**Test.** `TestPlaylistIsCachedOnlyForItsOwnMaxAge`.

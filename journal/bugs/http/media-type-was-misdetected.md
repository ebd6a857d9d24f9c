# Ordinary files got a wrong media type, or none

**Found by** a test of public bug reports. The type is part of the ID, so it stays wrong.

**Cause.** The library takes the MP4 brand `MSNV` for audio and every ID3 tag for MP3. It knows SubRip only in its strictest form, and several accepted types had no detector.

**Fix.** The node skips an ID3 tag that fits into 4 KiB, and detects `MSNV`, SSA, TTML, lenient SubRip, AC-3, and raw H.264 and H.265 itself.

**Rejected.** Declaring a type from the file's extension in `coralreel upload`. A declared type overrides the bytes, so a misnamed file would get a wrong one, and other clients would gain nothing.

**Limit.** AAC behind a longer tag, as with cover art, is still taken for MP3.

**Tests.** `TestEachListedFormatIsDetected`, `FuzzDetectionConsumesNothing`.

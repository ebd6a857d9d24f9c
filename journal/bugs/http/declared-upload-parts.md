# Declarations of a whole or a partial body

**Found by** an independent test of the clients and proxies.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A chunked upload with `Content-Range: bytes 0-999/1000` got `400` | An unknown length matched no declared size | The size is compared at the end of the body |
| A part with `X-Chunk-Number` or `?chunkIndex=2` got `201` | Only seven exact query names counted | One pattern covers the names that number or count chunks or parts, in the query, the header and the trailer. `Range`, `X-Goog-Upload-Offset`, `uploadType=resumable` and the `comp` operations of Azure count too |

An independent review found that the pattern also refused whole bodies. A count of 1, with or without the first part's number, is now accepted,
and so is the "part number" of hardware, such as `X-Device-Part-Number` (`TestOnlyPartOfAFileIsAccepted`).

No server can recognize every private declaration. To refuse all unknown fields would refuse the uploads of browsers and proxies.

**Cost.** An upload that carries such a name for another purpose gets `400`, which names it.

**Tests.** `TestChunkedUploadIsComparedWithItsDeclaredSize` and `TestNumberedPartIsRefusedInAnySpelling`.

## A private prefix

That review's fix required a known prefix, so a part with `X-Video-Part-Number: 2` got `201`. The default is now the safe one: any prefix counts, except
a list of words for hardware. The pattern also covers pieces, slices and blocks, and suffixes such as `No`, `Id` and `Sequence`. `TestPartDeclaredByAnUnknownFieldIsRefused` shows it.

A name that has none of these words is still no declaration. Its upload gets the ID and size of exactly the bytes sent.

# Responses named the wrong part, never ended, or lacked an element

**Found by** independent tests of the S3 protocol and of reports about other S3 servers.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Of the parts 1, 3 and 5, `partNumber=3` read the last | Reads count by position, and `GetObjectAttributes` listed the upload's numbers | It lists positions. Reads stay, because clients request 1 to `x-amz-mp-parts-count` |
| The JavaScript SDK paged through `ListParts` without end | The library always encodes `NextPartNumberMarker` | The gateway removes it from a last page |
| boto3 raised `KeyError` for `IsTruncated` of `ObjectParts` | The library omits a false one | The gateway inserts it |
| A multipart object with boto3's defaults had no checksum | Each part had only its client's CRC32 | Such a part also stores a CRC64NVME, which costs a second hash |
| A cache could answer an allowed origin without CORS headers | `Vary` came only with those headers | Every read of a bucket with rules has it |
| minio-go could not read lifecycle rules | It adds `withUpdatedAt`, which was refused | The parameter is permitted |

**Tests.** `TestPagesOfPartsEndAndNameReadableParts`, `TestMultipartObjectHasTheDefaultChecksum`, `TestBucketWithCORSRulesVariesByOrigin` and `TestLifecycleIsReadWithTheParameterOfMinio`.

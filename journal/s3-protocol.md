# The S3 protocol on versitygw

## Problem

No S3 tool worked with release 0.4.0: it had no names, no resumable upload, and no way to serve an HLS directory. SigV4, its chunked forms and the
routing of about a hundred operations are plumbing, so `coralreel-s3` takes them from versitygw 1.12.0, and implements its backend.
It is a second binary, because the library brings clients of Azure, Vault, LDAP and Kafka. A test checks that `coralreel` links none of it.

## What the library does not check

A prototype had found the first gaps: `x-amz-checksum-*` headers, `If-Range`, timeouts, lifecycle, and options that pass silently.
Tests with handwritten requests, and reading the library, found these too:

| Gap | Effect | Remedy |
| --- | --- | --- |
| A digest reader turns `io.ErrUnexpectedEOF` into `io.EOF` | A truncated anonymous upload with `Transfer-Encoding: chunked` was stored, with `200` | At `io.EOF`, ask the raw stream how it ended |
| A subresource without a route is ignored | `PUT /b/k?encryption` replaced the object with its body, and `DELETE /b/k?policy` deleted it | Refuse S3's subresources before the router |
| A refusal closes the connection with unread bytes | A client that sent 32 MiB got a reset instead of `403` | Discard the rest before closing |
| `NotPrincipal`, `NotAction` and `NotResource` are not parsed | A `Deny` with one would deny nothing | `NotImplemented` |
| Options in the query, where presigners put them, are not read | A presigned upload would lose its metadata, class and checksum | Read the query, the header and the form alike |
| `bytes=N-` as a copy range is one byte too long | | Clamp it |

An independent test against real processes found more. Each was answered with a success:

| Gap | Effect | Remedy |
| --- | --- | --- |
| A pattern's `*` is literal if the key has one at that position | A `Deny` of `private/*` let anybody read `private/*draft*.mp4`, and a grant did not cover such a key | At first, matching with `?` for each `*` of the key, and refusing such a value of a condition. The next row replaced both |
| `?` matches one byte | A `Deny` of `v/?` missed `v/é` | The library's hook gets each key and pattern separately, so both are encoded with a fixed width per character, and the keys in error messages are decoded again. Conditions have no hook, so the gateway compares an affected value itself, and passes a pattern with the same result. One byte per character would have limited a policy to 127 distinct non-ASCII characters |
| Reads of a bucket's configuration reach no method of their own | `GET /bucket?versioning&versionId=3` succeeded | The hook that precedes every operation on a bucket validates them |
| `aws:username` and three other condition keys are accepted, and never set | A `Deny` with one denied nothing | `NotImplemented` |
| A form's `${filename}` is not replaced | Every browser upload overwrote the same key | `NotImplemented`, because the library discards the name |
| A form's conditions and `Content-MD5` are not read, and its signature covers only its fields | An object was overwritten, a wrong body stored, and the query added unsigned metadata | Verify the digest, and refuse the others |
| A presigned body is neither decoded nor compared with its SHA-256 | `aws-chunked` framing, or other bytes than the signed ones, became the object | Refuse the former, and verify the latter |
| `Content-Range`, `?append` and `If-Unmodified-Since` are not read | One chunk replaced the whole object | `NotImplemented` |

It also found that a redirect replaced an object's `private, no-store` with a node's `public, max-age=3600`. Such objects are no longer redirected.

Those remedies were lists of what to refuse, and each review found more: `PUT` ignored `?versionId` and `Content-Digest`, `DELETE` ignored `x-amz-mfa`,
and `GET /b?default-storage-class`, a subresource newer than the list, returned a listing. Each operation now lists the query parameters and conditions that it applies, and a change refuses all others.
The check is in the backend's methods, because only there is the library's routing known. That removed our copy of its routes. A test sets each input field of the SDK
to an invalid value, and fails if the request succeeds, so a new field fails it too.

A body that ended within its first 8 KiB got `500`, from an error handler for which the library has no option. The gateway now takes the library's router by reflection,
and runs its HTTP server itself. The alternative was a fork for one accessor.

Of the library's 705 integration tests of the supported operations, 567 pass. `internal/s3/protocol/testdata/expected-failures.txt` has the reason for each other one.
Most need tags, object lock, the library's own user management, or keys that are file paths.

## Decisions

- **Only the handler's goroutine reads a body.** The Go client may still be inside a `Read` after a failed upload, and fasthttp reuses the stream once the handler returns.
  So the handler copies into a pipe. Up to three extents are in flight, so that one's fsyncs overlap the next.
- **`STANDARD_IA` demotes before the acknowledgement,** which slows a migration to the rate of demotion, and needs no queue. It uses a path of the public listener,
  so a gateway needs no access to the admin one. A failed demotion does not fail the upload, because the video is durable, and the policy will demote it.
- **A checksum in a presigned URL is verified, unless it is that of an empty body.** An SDK can add that one when it presigns without a body.
- **Grants are statements of the bucket's policy,** and not a second mechanism. `key grant` changes the policy with a compare-and-swap, or it could undo a concurrent revocation.

## Cost

These are hot GETs from 16 connections in a closed loop, Zipf over 1,000 objects of 8.3 KB or 20 of 8.3 MB, with a CRC of every body compared.
The 12 nodes, the gateway and the generator shared 4 cores of a machine with a load average of 60 to 100. Each range is of three alternating runs of 4 s. Compare only within a table.

| Requests or GB per CPU-second, gateway and nodes together; p99 in ms | Coralreel | MinIO 2025-01-20, one node |
| --- | --- | --- |
| Small, presigned | 2,630 to 3,011 (8 to 11) | 2,466 to 2,807 (8 to 10) |
| Small, through `/_read` | 3,271 to 3,714 (8 to 10) | |
| Real size, presigned | 0.88 to 0.89 (107 to 119) | 1.09 to 1.15 (99 to 112) |

The targets were 3 times and 1.25 times MinIO, and the results are 1.05 and 0.8 times. At real size the gateway spends 53% in the copies of `read` and `write`,
and 27% in BLAKE3, and the nodes add half as much again. Only redirects remove that.
The nodes' caches were 32 MiB. In a later series with 256 MiB and without MinIO, redirects to one node gave 5.3 to 6.3 GB per CPU-second (p99 46 to 188 ms), and the gateway 0.90 to 1.00.

I guessed that the goroutine handoffs of `net/http` dominated a small read, because the scheduler had a fifth of the profile. They do not. Each row adds to the one above:

| Gateway CPU per small presigned GET | µs | Outcome |
| --- | --- | --- |
| As it is | 333 to 354 | |
| 32 MiB of heap padding, for fewer collections | 304 to 330 | Rejected: a multipart upload of 1 GiB then added 64 MB of memory instead of 38 |
| The client's first attempt on the caller's goroutine | 309 to 315 | Rejected: within the noise |
| A prototype HTTP transport without goroutines | 293 to 299 | Rejected: 5% does not pay for a connection pool of our own |

What remains is flat: 43% is in the kernel, and a proxy has twice the socket calls of a server. A cache of small extents in the gateway would remove half of them,
but would hide reads from the tiering policy, and help only kilobyte objects. It was not built then; [a later entry](s3-speed.md) reverses that.

One cost was not flat. The library parses the bucket's policy for every request that is not the root key's. With 41 statements, which is eleven keys' grants, a GET took 719 to 773 µs.
The backend now gives it only the requester's statements, from a cache, and the same GET takes 308 to 365 µs.

| Single runs, in seconds; data in memory, regions 10 ms apart | Coralreel, six copies | MinIO, one copy |
| --- | --- | --- |
| 10,000 PUTs of 8.3 KB on 64 connections | 16.7 | 11.5 |
| Listing them | 0.07 | 0.58 |
| Deleting them in batches | 0.62 | 2.14 |
| One PUT of 128 MiB; the same in parts | 0.91; 1.23 | 0.23; 0.56 |

## Uploads on a bad link

Twenty uploads of 19 MB used presigned parts through two gateways, with a reset after every 10 MB. All succeeded, and left one object each.
Parts of 5 MiB sent 1.50 bytes per stored byte, and 1.77 in the worst upload: two such parts just exceed 10 MB, so nearly every second one is lost at its end.
Parts of 2 MiB sent 1.16, and 1.28 at worst.

# Resumable uploads

## The problem

On a link that drops every 10 MB, none of five plain uploads of a 60 MB clip finished. The only other way was S3 multipart, which costs ten writes of an index with one writer.
Nothing told an application of an upload whose phone had gone, and upload URLs were signed with the cluster key, which cannot be rotated.

The targets were 1.2 bytes sent per byte, also across a restart of the node, and the ID within 1.5 times the duration of a plain upload after the last byte.
[The manual](../docs/resumable-uploads.md#measured) has the results.

## tusd's handler does not fit

This comes from reading `pkg/handler` of tusd 2.10.4. It was not built into a node.

| Need | tusd |
| --- | --- |
| A `HEAD` returns the ID | `HeadFile` builds a fixed set of fields, and calls no hook |
| A repeated completion returns the ID, or tries again | `PatchFile` answers `204` without a hook once the offset equals the size |
| The node's own HTTP server | It sets read deadlines through `http.ResponseController`, which that server lacks |
| Any node takes any request | It locks an upload for the length of a request, so the lock would have to work between nodes |
| Go 1.26.0 | That release needs 1.26.11 |

A wrapper would have had to replace `HEAD`, the end of `PATCH` and the locks. The protocol's part of the gateway is about 440 lines instead.

## Forward, and in steps

A redirect needs clients that reach every node, which those behind a proxy do not. So a gateway reads the body, and sends it to the upload's node in calls.
That node never waits for a client. A connection that has died silently therefore holds no lock: the next `PATCH` gets a new writer number, and the old one's calls get `409`.

A `HEAD` that follows a drop at once would report an offset without the bytes that the gateway still holds. It waits until the writer has ended or been silent for 500 ms.
The gain of that wait was not measured alone.

One call is in progress per request. Between regions that adds 238 ms to the median, or three round trips, because the test's link delivers the last 9.5 MB at once. The ratio is then 1.44,
and exceeded 1.5 in two of 12 runs (1.51 and 1.55, each against the plain upload before it). Concurrent calls would save up to two round trips, but the node would have to reorder them.
A signed URL can name the phone's region instead.

## What real clients required

| Finding | How | Change | Effect |
| --- | --- | --- | --- |
| tus-js-client starts a new upload after any failed `HEAD` but `423` | Its source | An unreachable node gives `423`, not `503` | Not measured alone |
| It reports success if a `HEAD` has the whole size as its offset | Its source | The offset stays one byte short until the video is durable | No success without an ID |
| Chromium repeats a request from its first byte if a reused connection breaks | The first run of the browser test | The node closes the connection after a creation, a `HEAD`, a preflight and a large `PATCH` | From 1.88 bytes per byte (6 MB, one run) to 1.000 (60 MB, two runs). Node.js had 1.000 before |

The first version, without that close, is commit `8f5ab5e7`. A refused `PATCH` is also discarded for only 5 s, where a plain upload gets 15 minutes, so that a client which reads only after its last byte does not send the rest in vain.

## One video, whenever the node crashes

| Option | Why not |
| --- | --- |
| Save the ID after the upload | A crash in between stores the video twice |
| Save it before the seal, and let the ordinary abort delete it after a failure | After a crash, an import can find the video durable while its tombstone is still queued. The client would get the ID of a video that is then deleted |
| After a crash, delete the saved ID and upload again | A disk that is restored from that moment would delete an acknowledged video |
| Issue the ID first, and always import | One more pass over the bytes and one more round trip. On a full cluster, every attempt would leave tombstones |
| **Chosen:** an ordinary upload that saves each ID and deletes nothing. A failed completion withdraws its own ID in the record, and then deletes it. An ID from an earlier process is only ever imported | An upload whose node has crashed stays with its group, and waits if that is full |

The callback needs no record of its own: it is pending while the record has a reference and a durable ID, and lacks the mark of a delivery.

`TestFaultAtEveryStep` of package `resumable` fails, kills or powers off the node at each of its 49 or 65 file operations and effects.
`TestResumableCompletionWithFaultAtEveryStep` does the same to the real data path at 24 messages and writes, in the simulation. Neither found a bug in the first version.

## The bytes on the disk

After a power loss a file may be longer than its valid bytes, and the ID is computed from whatever is read back. So each block of 256 KiB has a checksum of all content up to its end.
Saving an offset and a checksum in the record instead would cost two more fsyncs per request, and lose what came after the last one when the process is killed.
The node that was killed needs 98 ms more for the ID. The cause was not measured; it has to open its connections again.

A creation reserves its declared size in the store's own accounting. A mere check of the free space would not do, because replicas fill a fast disk in normal operation, and would stop uploads halfway.
Uploads get at most half of the free space, so that their own replicas still fit.

## Keys

Accepting the cluster key for good would have kept the leak that rotation is meant to end. Accepting it until a date needs a stored date.
Instead, a missing `upload-url.keys` means one line that stands for the cluster key, and ordinary rotations move that line out. A URL that release 0.6.0 had signed uploaded before and after the finalization of an upgrade.
Callbacks have their own keys, because their receiver must hold one, and should not be able to sign uploads with it.

## Not done

- Draining does not move unfinished uploads or pending callbacks, and a removal does not wait for them.
- A signed URL chooses its node at random, without knowing its free space.
- No alert watches the pending callbacks.

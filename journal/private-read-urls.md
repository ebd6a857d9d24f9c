# Private read URLs and scoped tokens

## Problem

A video's ID is its credential, so whoever had seen a video could read it until it was deleted. And an application that deleted videos needed the admin token.

## Options

None of these choices was measured. The read of an ID gains two branches, and still allocates nothing.

| Option | Outcome |
| --- | --- |
| A signature in the query of `/v1/videos/ID` | Rejected: the viewer removes the query |
| A table of random tokens | Rejected: a read would need a lookup |
| The ID, encrypted with a random nonce | Rejected: each viewer would have a URL of their own, which a CDN cannot share |
| The ID, encrypted with its HMAC as the counter block | Chosen. A gateway can also make one without a request |

The token begins like its ID, with the placement group, so the route files of both proxies work unchanged. It also holds a media type, because an S3 extent's ID has
the gateway's type and not the object's. A node still verifies the ID's own MAC, so `read-url.keys` on a gateway cannot make an ID.

nginx does not cache a private URL. `purge.sh` computes cache keys from an ID, and could not find its tokens, so a cache would defeat a takedown.

## Rotation

Tokens rotate in two steps, because the operator decides when clients switch. A read URL is signed by a node, so a node that had reloaded would sign with a key that
the others lack. `read-url.keys` therefore has the current, the next and the previous key, and one command shifts them. Processes that are one rotation apart accept each other's URLs.

The three new files are optional, so the credentials of release 0.4.0 still load.

## The list token

A backup or a scan needed the admin token. A token for `GET /v1/videos` alone runs neither `list` nor `export`, which also discover the admin URLs, list tombstones, verify videos and confirm that one is not deleted.
The list token permits those five requests, none of which changes anything. The admin listener names its three in one list, so a new route needs the admin token by default.
IDs are credentials, so every page of a listing has an audit line. A line for the first page alone would miss a caller that supplies its own cursor.

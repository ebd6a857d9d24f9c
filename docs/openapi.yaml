openapi: 3.0.3
info:
  title: Coralreel
  version: "1"
  description: |
    Every node serves the operations tagged `video` on its public listener, and those tagged `admin`
    on its admin listener. Any node answers for any video. Every public path also answers a CORS
    preflight. The dashboard and `/debug/pprof/` are not described here.
servers:
  - &public {url: "http://127.0.0.1:7000", description: Public listener}
tags:
  - {name: video, description: The public listener}
  - {name: tus, description: Resumable uploads}
  - {name: admin, description: The admin listener}
security:
  - adminToken: []

paths:
  /v1/videos:
    post:
      operationId: uploadVideo
      tags: [video]
      summary: Store a video, and return its ID once it is durable
      description: The two content types of the S3 gateway need its token or the admin token. That token uploads no other type.
      security: [{uploadToken: []}, {gatewayToken: []}, {adminToken: []}, {signedURL: []}]
      parameters:
        - {name: Content-Digest, in: header, description: "RFC 9530, with sha-256 or sha-512", schema: {type: string}}
        - &uploadAttempt {name: Upload-Attempt, in: header, description: A random key of the upload, schema: {type: string}}
        - {name: expires, in: query, description: Part of a signed URL, schema: {type: integer, format: int64}}
        - {name: max_bytes, in: query, description: Part of a signed URL, schema: {type: integer, format: int64}}
      requestBody: {$ref: "#/components/requestBodies/Video"}
      responses:
        "201":
          description: The video is durable
          headers: {Location: {required: true, schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredVideo"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "408": {description: The body made no progress for 30 s, content: &problem {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}}
        "413": {description: The body exceeds upload.max_bytes or the limit of its URL, content: *problem}
        "415": {description: The body is a multipart form or is encoded, content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {description: The upload failed in its last round trip and may be stored, content: *problem}
    get:
      operationId: listVideos
      tags: [admin]
      servers: &admin [{url: "http://127.0.0.1:7001", description: Admin listener}]
      summary: List the durable videos that are not deleted, or the hidden ones
      security: [{listToken: []}, {adminToken: []}]
      parameters:
        - &cursorParameter {name: cursor, in: query, description: The next_cursor of the previous page, allowEmptyValue: true, schema: {type: string}}
        - &limitParameter {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50000, default: 1000}}
        - &partParameter {name: part, in: query, description: "INDEX/COUNT, with an INDEX from 0", schema: {type: string, default: 0/1}}
        - {name: state, in: query, description: Lists the blocked videos or the restorable deleted ones, schema: {type: string, enum: [blocked, retained]}}
        - {name: deleted_since, in: query, description: Lists the restorable videos that were deleted since then, schema: {type: string, format: date-time}}
      responses: &pageResponses
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [ids, next_cursor]
                properties:
                  ids: {type: array, items: {$ref: "#/components/schemas/ID"}}
                  states:
                    description: One for each ID, if the request has state or deleted_since
                    type: array
                    items: &hiddenState
                      type: object
                      required: [blocked]
                      properties:
                        blocked: {type: boolean}
                        deleted_at: {type: string, format: date-time}
                        retained_until: {type: string, format: date-time}
                  next_cursor: {type: string, description: Empty on the last page}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}:
    parameters: [{$ref: "#/components/parameters/ID"}]
    get:
      operationId: readVideo
      tags: [video]
      summary: Read a video or ranges of it
      description: A read that fails after its header closes the connection short of Content-Length.
      security: []
      parameters:
        - {name: direct, in: query, description: The read is not redirected, schema: {type: integer, enum: [1]}}
        - {name: Range, in: header, schema: {type: string}, example: bytes=0-1}
        - {name: If-Range, in: header, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}}
        - {name: If-None-Match, in: header, schema: {type: string}}
        - {name: X-Request-Id, in: header, description: "Like traceparent, it adds Server-Timing and makes the response private", schema: {type: string}}
        - {name: Priority, in: header, description: "With u=7 the read gets only spare capacity, adds no heat, and fills no cache", schema: {type: string}, example: u=7}
        - {name: Empty-Refusal, in: header, description: A 503 with Refusal-Cause then has no body, schema: {type: string}}
      responses:
        "200":
          description: The whole video
          headers: &videoHeaders
            ETag: &etag {required: true, description: Strong and equal on every node, schema: {type: string, pattern: '^"'}}
            Cache-Control: &immutable {required: true, schema: {type: string, pattern: '^(public|private), max-age=\d+, immutable, must-revalidate$'}}
            Server-Timing: {description: Only with X-Request-Id or traceparent, schema: {type: string}}
            Accept-Ranges: {required: true, schema: {type: string, enum: [bytes]}}
          content: {video/*: &binary {schema: {type: string, format: binary}}, audio/*: *binary, image/*: *binary, text/*: *binary, application/*: *binary}
        "206":
          description: One range, or 2 to 16 as multipart/byteranges
          headers: {ETag: *etag, Cache-Control: *immutable, Content-Range: {description: For one range, schema: {type: string}}}
          content: {video/*: *binary, audio/*: *binary, image/*: *binary, text/*: *binary, application/*: *binary, multipart/byteranges: {}}
        "304": {description: If-None-Match lists the ETag, headers: {ETag: *etag}}
        "307": &redirect
          description: Only with http.redirect_reads. Another node of the region has the video, and does not redirect again
          headers: {Location: {required: true, schema: {type: string}}, Cache-Control: {required: true, schema: {type: string, enum: [no-store]}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Deleted"}
        "412": {description: If-Match does not list the ETag, content: *problem}
        "416": {description: No range is satisfiable, headers: {Content-Range: {required: true, schema: {type: string}}}, content: *problem}
        "451": {$ref: "#/components/responses/Blocked"}
        "503": {$ref: "#/components/responses/Unavailable"}
    head:
      operationId: describeVideo
      tags: [video]
      summary: Get the header of a read
      security: []
      responses:
        "200": {description: The video exists, headers: *videoHeaders}
        "304": {description: If-None-Match lists the ETag}
        "404": {description: This cluster never issued the ID}
        "410": {description: The video was deleted}
        "412": {description: If-Match does not list the ETag}
        "451": {description: The video is blocked}
        "503": {description: The video's holders are out of reach}
    delete:
      operationId: deleteVideo
      tags: [video]
      summary: Delete a video, permanently unless the cluster has a delete.retention
      description: It is idempotent. A request that got 503 may still take effect.
      security: [{deleteToken: []}, {gatewayToken: []}, {adminToken: []}]
      parameters:
        - {name: force_s3, in: query, description: Lets a delete or admin token delete a video of the S3 gateway, schema: {type: boolean, default: false}}
        - {name: purge, in: query, description: "Deletes the video permanently, whatever delete.retention is", schema: {type: boolean, default: false}}
        - {name: If-Match, in: header, description: "The video's ETag, or that of its state, which only a delete with a retention evaluates", schema: {type: string}}
      responses:
        "204": {description: "The deletion is durable, and every connected node answers 410 within 5 s, or 503 while it cannot know"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {description: "The video belongs to the S3 gateway, and the request has neither its token nor force_s3. Or delete.retention is set, and the upgrade is not finalized", content: *problem}
        "412": {description: "If-Match does not list the ETag, If-None-Match does, or the video was restored after the state in If-Match", content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: importVideo
      tags: [admin]
      servers: *admin
      summary: Store a video under an ID that a cluster with the same cluster key issued
      requestBody: {$ref: "#/components/requestBodies/Video"}
      responses:
        "201": {description: The video is durable, content: {application/json: {schema: {$ref: "#/components/schemas/StoredVideo"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409":
          description: The cluster has the video already, and has verified it
          headers: {Coralreel-Verification: {required: true, schema: {type: string, enum: [device]}}}
          content: *problem
        "410": {$ref: "#/components/responses/Deleted"}
        "415": {description: The body is a multipart form or is encoded, content: *problem}
        "422": {description: The placement group is beyond the first 65536, content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}/block:
    parameters: [{$ref: "#/components/parameters/ID"}]
    put:
      operationId: blockVideo
      tags: [video]
      summary: Make the reads of a video get 451, and keep its bytes
      security: &changeSecurity [{deleteToken: []}, {adminToken: []}]
      parameters: &changeParameters
        - {name: If-Match, in: header, description: The ETag of the video's state, schema: {type: string}, example: '"state-0"'}
      responses: &changeResponses
        "204":
          description: The change is durable, and every connected node follows it within 5 s
          headers: &stateHeaders {ETag: {required: true, description: That of the video's state, schema: {type: string}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {description: "The upgrade is not finalized, or a block names a part of the S3 gateway's index", content: *problem}
        "410": &purged {description: The video is purged, content: *problem}
        "412": {description: A request after the state in If-Match has set the field to the opposite value, headers: *stateHeaders, content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: unblockVideo
      tags: [video]
      summary: End the block of a video
      security: *changeSecurity
      parameters: *changeParameters
      responses: *changeResponses

  /v1/videos/{id}/restore:
    parameters: [{$ref: "#/components/parameters/ID"}]
    post:
      operationId: restoreVideo
      tags: [video]
      summary: Undo the deletion of a video within its retention, but no block
      security: *changeSecurity
      parameters: *changeParameters
      responses: *changeResponses

  /v1/videos/{id}/state:
    parameters: [{$ref: "#/components/parameters/ID"}]
    get:
      operationId: getVideoState
      tags: [video]
      summary: Ask a quorum whether a video is blocked, or deleted with a retention
      security: &stateSecurity [{deleteToken: []}, {listToken: []}, {adminToken: []}]
      responses:
        "200":
          description: The state
          headers: *stateHeaders
          content:
            application/json:
              schema:
                type: object
                required: [etag, blocked]
                properties: {etag: {type: string}, blocked: {type: boolean}, deleted_at: &stateTime {type: string, format: date-time}, retained_until: *stateTime}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {description: The upgrade is not finalized, content: *problem}
        "410": *purged
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restores:
    post:
      operationId: restoreVideos
      tags: [video]
      summary: Restore up to 1000 videos
      security: *changeSecurity
      requestBody: &batchBody
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: {type: array, minItems: 1, maxItems: 1000, items: {type: string}}
                if_match: {type: array, description: "The If-Match of each restore, or an empty string", items: {type: string}}
      responses: &batchResponses
        "200":
          description: For each ID, the status of a request for only that video, and its state or the error
          content:
            application/json:
              schema:
                type: object
                required: [videos]
                properties:
                  videos:
                    type: array
                    items:
                      type: object
                      required: [id, status]
                      properties:
                        id: {type: string}
                        status: {type: integer}
                        error: {type: string}
                        etag: {type: string}
                        blocked: {type: boolean}
                        deleted_at: *stateTime
                        retained_until: *stateTime
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}

  /v1/video-states:
    post:
      operationId: getVideoStates
      tags: [video]
      summary: Get the states of up to 1000 videos
      security: *stateSecurity
      requestBody: *batchBody
      responses: *batchResponses

  /v1/tombstones:
    get:
      operationId: listTombstones
      tags: [admin]
      servers: *admin
      summary: List the permanently deleted videos
      security: [{listToken: []}, {adminToken: []}]
      parameters: [*cursorParameter, *limitParameter, *partParameter]
      responses: *pageResponses

  /v1/blocks/{id}:
    parameters: [{$ref: "#/components/parameters/ID"}]
    put:
      operationId: importBlock
      tags: [admin]
      servers: *admin
      summary: Block a video that a cluster with the same cluster key issued, before its import
      responses:
        "200": {description: The block is durable, content: {application/json: {schema: {$ref: "#/components/schemas/StoredVideo"}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {description: "The upgrade is not finalized, or the video is a part of the S3 gateway's index", content: *problem}
        "410": {$ref: "#/components/responses/Deleted"}
        "422": {description: The placement group is beyond the first 65536, content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/tombstones/{id}:
    parameters: [{$ref: "#/components/parameters/ID"}]
    put:
      operationId: importTombstone
      tags: [admin]
      servers: *admin
      summary: Delete a video that a cluster with the same cluster key issued
      responses:
        "200": {description: The deletion is durable, content: {application/json: {schema: {$ref: "#/components/schemas/StoredVideo"}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "422": {description: The placement group is beyond the first 65536, content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}/manifest:
    parameters: [{$ref: "#/components/parameters/ID"}]
    get:
      operationId: readManifest
      tags: [video]
      summary: Read the 32-byte BLAKE3 digests of the video's chunks
      security: []
      responses:
        "200": {description: "The digests, or nothing for a video of one chunk", headers: {Cache-Control: *immutable}, content: {application/octet-stream: *binary}}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Deleted"}
        "451": {$ref: "#/components/responses/Blocked"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}/verification:
    parameters: [{$ref: "#/components/parameters/ID"}]
    get:
      operationId: verifyVideo
      tags: [video]
      summary: Read the whole video back from the disks, without sending it
      security: [{uploadToken: []}, {listToken: []}, {adminToken: []}]
      responses:
        "204":
          description: A whole replica, or enough whole fragments, are intact on their devices
          headers:
            Coralreel-Verification: {required: true, schema: {type: string, enum: [device]}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {description: "The video is deleted, and can still be restored", content: *problem}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/upload-urls:
    post:
      operationId: createUploadURL
      tags: [video]
      summary: Sign a URL with which a client uploads without a token
      security: [{uploadToken: []}, {adminToken: []}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                expires_in_seconds: {type: integer, minimum: 1, maximum: 604800, default: 900}
                max_bytes: {type: integer, format: int64, minimum: 1, description: "At most upload.max_bytes, which is the default"}
                resumable: {type: boolean, description: "The URL leads to /v1/uploads, and creates one upload"}
                reference: {type: string, maxLength: 512, description: Needs resumable. It is posted to upload.callback_url with the ID}
                region: {type: string, description: Needs resumable. The region that keeps the unfinished upload}
      responses:
        "201":
          description: A relative URL that works on every node
          content:
            application/json:
              schema:
                type: object
                required: [url, expires_at, max_bytes]
                properties: {url: {type: string}, expires_at: &time {type: string, format: date-time}, max_bytes: &count {type: integer, format: int64, minimum: 0}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {description: "The upgrade is not finalized, or a reference lacks upload.callback_url or callback.keys", content: *problem}

  /v1/uploads:
    post:
      operationId: createUpload
      tags: [video, tus]
      summary: Create a resumable upload, by tus 1.0
      description: A signed URL has further parameters, and returns the same upload each time.
      security: [{uploadToken: []}, {adminToken: []}, {signedURL: []}]
      parameters:
        - &tusVersion {name: Tus-Resumable, in: header, required: true, schema: {type: string, enum: [1.0.0]}}
        - {name: Upload-Length, in: header, required: true, schema: {type: integer, format: int64, minimum: 1}}
        - {name: Upload-Metadata, in: header, description: Its filetype declares the media type, schema: {type: string, maxLength: 2048}}
      responses:
        "201":
          description: The upload exists on one node
          headers:
            Location: {required: true, description: "Relative. It needs no token, and works through any node", schema: {type: string}}
            Upload-Expires: &uploadExpires {required: true, schema: {type: string}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {description: "The URL has created an upload of other bytes, or the upgrade is not finalized", content: *problem}
        "410": &uploadEnded {description: The upload has expired or was terminated, content: *problem}
        "412": &wrongTusVersion {description: Tus-Resumable is missing or wrong, content: *problem}
        "413": {description: Upload-Length exceeds upload.max_bytes or the limit of the URL, content: *problem}
        "404": &uploadUnknown {description: "The upload is unknown, or its node is lost", content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/uploads/{id}:
    parameters: [{name: id, in: path, required: true, description: From the Location of the creation, schema: {type: string}}, *tusVersion]
    head:
      operationId: inspectUpload
      tags: [video, tus]
      summary: Get the offset at which an upload continues, or the ID of its video
      security: []
      responses:
        "200":
          description: Upload-Offset equals Upload-Length only once the video is durable
          headers:
            Upload-Offset: &uploadOffset {required: true, schema: *count}
            Upload-Length: *uploadOffset
            Upload-Expires: *uploadExpires
            Upload-Metadata: {schema: {type: string}}
            Coralreel-Video-Id: &completedID {description: The video is durable, schema: {$ref: "#/components/schemas/ID"}}
        "404": {description: "The upload is unknown, or its node is lost"}
        "410": {description: The upload has expired or was terminated}
        "412": {description: Tus-Resumable is missing or wrong}
        "423": {description: The node of the upload is out of reach for now, headers: {Retry-After: {required: true, schema: {type: integer}}}}
    patch:
      operationId: appendToUpload
      tags: [video, tus]
      summary: Append bytes, and complete the upload with its last one
      security: []
      parameters: [{name: Upload-Offset, in: header, required: true, schema: *count}]
      requestBody: {content: {application/offset+octet-stream: {}}}
      responses:
        "204":
          description: The bytes are on one node's disk
          headers: {Upload-Offset: *uploadOffset, Upload-Expires: *uploadExpires, Coralreel-Video-Id: *completedID}
        "400": {$ref: "#/components/responses/BadRequest"}
        "404": *uploadUnknown
        "408": {description: The body made no progress for 30 s, content: *problem}
        "409": {description: "Upload-Offset is wrong, or a later request has superseded this one", content: *problem}
        "410": *uploadEnded
        "412": *wrongTusVersion
        "413": {description: The body exceeds Upload-Length, content: *problem}
        "415": {description: The body has another type or is encoded, content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: terminateUpload
      tags: [video, tus]
      summary: Erase an unfinished upload. The video of a completed one stays
      security: []
      responses:
        "204": {description: The upload is terminated}
        "404": *uploadUnknown
        "410": *uploadEnded
        "412": *wrongTusVersion
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/play-urls:
    post:
      operationId: createPlayURLs
      tags: [video]
      summary: Get the URLs from which a viewer should read each of some videos
      description: It reads no disk and calls no other node, so the URLs of a deleted video answer 410.
      security: [{uploadToken: []}, {gatewayToken: []}, {adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: {type: array, maxItems: 100, items: {type: string}}
                region: {type: string, description: The viewer's region. By default that of the node}
                viewer: {type: string, description: Any stable name of the viewer. Its popular videos then come from the same few nodes}
                expires_in_seconds: {type: integer, minimum: 1, maximum: 604800, description: Makes the URLs private. A gateway token may not set it}
      responses:
        "200":
          description: One entry per ID, in the order of the request
          content:
            application/json:
              schema:
                type: object
                required: [videos]
                properties:
                  videos:
                    type: array
                    items:
                      type: object
                      required: [id]
                      properties:
                        id: {type: string, description: As in the request}
                        urls: {type: array, maxItems: 3, items: {type: string}, description: "Absolute URLs on different machines, the best first"}
                        prefetch_bytes: {type: integer, minimum: 262144, description: The length of a prefetch that costs one disk read at most}
                        error: {type: string, description: Replaces urls and prefetch_bytes if this cluster never issued the ID}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {description: "The request has an expiry, and the node has no read-url.keys", content: *problem}

  /v1/read-urls:
    post:
      operationId: createReadURL
      tags: [video]
      summary: Create a private URL, which reads a video until it expires and hides its ID
      security: [{uploadToken: []}, {adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties:
                id: {$ref: "#/components/schemas/ID"}
                expires_in_seconds: {type: integer, minimum: 1, maximum: 604800, description: 900 unless expires_at is set}
                expires_at: {type: string, format: date-time, description: Equal values give equal URLs}
      responses:
        "201":
          description: A relative URL that works on every node
          content: {application/json: {schema: {type: object, required: [url, expires_at], properties: {url: {type: string}, expires_at: *time}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {description: "The node has no read-url.keys", content: *problem}

  /v1/private/{token}:
    parameters: [{name: token, in: path, required: true, description: From POST /v1/read-urls, schema: {type: string}}]
    get:
      operationId: readPrivateVideo
      tags: [video]
      summary: Read a video through a private URL
      description: HEAD, ranges and preconditions work as on /v1/videos/{id}.
      security: []
      responses:
        "200":
          description: The whole video
          headers: {ETag: *etag, Cache-Control: {required: true, schema: {type: string, pattern: '^(public|private), max-age=\d+, must-revalidate$'}}}
          content: {video/*: *binary, audio/*: *binary, image/*: *binary, text/*: *binary, application/*: *binary}
        "206": {description: Ranges of the video}
        "307": *redirect
        "401": {description: The URL is invalid or has expired, content: *problem}
        "410": {$ref: "#/components/responses/Deleted"}
        "451": {$ref: "#/components/responses/Blocked"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}/release:
    parameters: [{$ref: "#/components/parameters/ID"}]
    post:
      operationId: releaseVideo
      tags: [video]
      summary: Demote a video now unless it is pinned, for the S3 storage class STANDARD_IA
      security: [{gatewayToken: []}, {adminToken: []}]
      responses:
        "204": {description: The video is cold or pinned}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Deleted"}
        "451": {$ref: "#/components/responses/Blocked"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}/confirmation:
    parameters: [{$ref: "#/components/parameters/ID"}]
    post:
      operationId: confirmNotDeleted
      tags: [video]
      summary: Ask a quorum whether a delete of the video was acknowledged before this request
      security: [{gatewayToken: []}, {listToken: []}, {adminToken: []}]
      responses:
        "204": {description: No delete was acknowledged}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {description: "The video is deleted, and can still be restored", content: *problem}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}/derived-ids:
    parameters: [{$ref: "#/components/parameters/ID"}]
    post:
      operationId: deriveIDs
      tags: [video]
      summary: Get IDs without a video, which depend only on this ID
      security: [{gatewayToken: []}, {adminToken: []}]
      responses:
        "200":
          description: The IDs, which a delete and a confirmation accept
          content: {application/json: {schema: {type: object, required: [ids], properties: {ids: {type: array, items: {$ref: "#/components/schemas/ID"}}}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}

  /healthz:
    get:
      operationId: checkHealth
      tags: [video]
      summary: Tell a load balancer whether to use this node
      security: []
      responses:
        "200": {description: The node serves, content: {application/json: {schema: {type: object, properties: {status: {type: string, enum: [serving]}}}}}}
        "503": {$ref: "#/components/responses/Unavailable"}

  /healthz/regions:
    get:
      operationId: checkRegions
      tags: [video]
      summary: Tell a load balancer whether this node serves and reaches another region
      security: []
      responses:
        "200": {description: It does, content: {application/json: {schema: {type: object, properties: {status: {type: string, enum: [connected]}}}}}}
        "503": {$ref: "#/components/responses/Unavailable"}

  /healthz/upload:
    get:
      operationId: checkUpload
      tags: [video]
      summary: Tell a client whether its silent upload is waiting for the cluster
      description: With the upload token, a node that does not have the upload asks the other nodes.
      security: []
      parameters: [*uploadAttempt]
      responses:
        "204": {description: It is}
        "404": {description: "No such upload was found, or its node is waiting for its bytes", content: *problem}

  /healthz/slow-reads:
    get:
      operationId: checkSlowReads
      tags: [video]
      summary: Tell a client whether its silent read may be waiting for a full link
      security: []
      responses:
        "204": {description: A read on a node of this cell has waited over 5 s for the cluster}
        "404": {description: None has, content: *problem}

  /v1/routes:
    get:
      operationId: getRoutes
      tags: [video]
      summary: List the nodes that store the replicas of each placement group
      security: []
      responses:
        "200":
          description: The routes. A stale copy costs only time
          content:
            application/json:
              schema:
                type: object
                required: [node_keys, groups]
                properties:
                  node_keys:
                    type: array
                    description: The first 16 hexadecimal digits of the SHA-256 of each node's URL, in lower case and without a final slash
                    items: {type: string}
                  groups:
                    type: array
                    description: Indexes into node_keys, by group and region. Bytes 1 to 4 of a decoded ID are its group, big-endian
                    items: {type: array, items: {type: array, items: {type: integer}}}

  /v1/discovery:
    get:
      operationId: discoverNodes
      tags: [video, admin]
      servers: [*public, {url: "http://127.0.0.1:7001", description: Admin listener}]
      summary: List the URLs of all nodes
      security: [{listToken: []}, {adminToken: []}]
      responses:
        "200":
          description: The nodes that have not been removed
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                properties:
                  nodes: {type: array, items: {$ref: "#/components/schemas/NodeURLs"}}
                  reported_by: {type: string, description: The name of the node that answers}
        "401": {$ref: "#/components/responses/Unauthorized"}

  /v1/node:
    get:
      operationId: describeNode
      tags: [admin]
      servers: *admin
      summary: Name the node that answers
      responses:
        "200": {description: This node, content: {application/json: {schema: {$ref: "#/components/schemas/NodeURLs"}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}

  /v1/videos/{id}/placement:
    parameters: [{$ref: "#/components/parameters/ID"}]
    get:
      operationId: getPlacement
      tags: [admin]
      servers: *admin
      summary: List what the reachable holders have on disk
      responses:
        "200": {description: The placement, content: {application/json: {schema: {$ref: "#/components/schemas/Placement"}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}/explanation:
    parameters: [{$ref: "#/components/parameters/ID"}]
    get:
      operationId: explainVideo
      tags: [admin]
      servers: *admin
      summary: Show the placement, and each region's heat and decision
      responses:
        "200": {description: The explanation, content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}/content:
    parameters: [{$ref: "#/components/parameters/ID"}]
    get:
      operationId: getContent
      tags: [admin]
      servers: *admin
      summary: Read a whole video, also if it is blocked or within delete.retention
      responses:
        "200":
          description: The video. A failure after the header closes the connection short of Content-Length
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/videos/{id}/erasure:
    parameters: [{$ref: "#/components/parameters/ID"}]
    get:
      operationId: getErasure
      tags: [admin]
      servers: *admin
      summary: Show which nodes have bytes of a video on a disk, also after its deletion
      responses:
        "200":
          description: The answers of all members
          content:
            application/json:
              schema:
                type: object
                required: [erased, nodes_with_bytes, unknown_nodes]
                properties:
                  erased: {type: boolean, description: nodes_with_bytes and unknown_nodes are empty}
                  failed_disks: {type: array, items: {type: object, properties: {node: {type: string}, region: {type: string}, directory: {type: string}}}}
                  removed_nodes: {type: array, items: {type: object, properties: {node: {type: string}, region: {type: string}}}}
                  nodes_with_bytes: {type: array, items: {type: object, required: [node, region], properties: {node: {type: string}, region: {type: string}}}}
                  unknown_nodes: {type: array, items: {type: object, required: [node, region], properties: {node: {type: string}, region: {type: string}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}

  /v1/videos/{id}/demote:
    parameters: [{$ref: "#/components/parameters/ID"}]
    post:
      operationId: demoteVideo
      tags: [admin]
      servers: *admin
      summary: Run the normal demotion now, whatever the heat
      parameters:
        - {name: keep_pins, in: query, description: "Change neither pins nor heat, and leave a pinned video its replicas", schema: {type: boolean, default: false}}
      responses:
        "200": {description: "The video is cold, or with keep_pins it is pinned", content: {application/json: {schema: {type: object, required: [tier], properties: {tier: {type: string, enum: [cold, promoted]}}}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Deleted"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/promotions:
    post:
      operationId: promoteVideos
      tags: [admin]
      servers: *admin
      summary: Give videos replicas ahead of demand
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: {type: array, minItems: 1, maxItems: 256, items: {$ref: "#/components/schemas/ID"}}
                regions: {type: array, items: {type: string}, description: "Default: all"}
                duration: {type: string, example: 90m, description: "At most 720h. Default: heat.half_life"}
      responses:
        "200":
          description: The outcome
          content:
            application/json:
              schema:
                type: object
                required: [promoted_count, failures]
                properties:
                  promoted_count: *count
                  failures: {type: object, description: The cause by ID, additionalProperties: {type: string}}
                  partly_promoted: {type: object, description: The regions in which a failed ID has its replicas, additionalProperties: {type: array, items: {type: string}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/copies/confirm:
    post:
      operationId: confirmCopies
      tags: [admin]
      servers: *admin
      summary: State that the nodes' copied storage directories are current
      responses:
        "200":
          description: The other nodes count their copies as current
          content: {application/json: {schema: {type: object, properties: {unreachable_nodes: {type: array, items: {type: string}}}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}

  /v1/status:
    get:
      operationId: getStatus
      tags: [admin]
      servers: *admin
      summary: Ask every node what is stored and what is at risk
      parameters:
        - {name: max_age, in: query, description: "Accept a result of this age, up to 1h", schema: {type: string, default: 0s}}
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}

  /v1/status/metrics:
    get:
      operationId: getClusterMetrics
      tags: [admin]
      servers: *admin
      summary: Get the status as Prometheus gauges
      responses:
        "200": &metrics {description: Prometheus text format, content: {text/plain: {schema: {type: string}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}

  /metrics:
    get:
      operationId: getNodeMetrics
      tags: [admin]
      servers: *admin
      summary: Get this node's metrics
      security: []
      responses: {"200": *metrics}

  /v1/cluster/map:
    get:
      operationId: getMap
      tags: [admin]
      servers: *admin
      summary: Get this node's cluster map
      parameters:
        - {name: format, in: query, description: The binary form is a map_file, schema: {type: string, enum: [json, binary], default: json}}
      responses:
        "200": {description: The map, content: {application/json: {schema: {$ref: "#/components/schemas/Map"}}, application/octet-stream: *binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}

  /v1/cluster/controllers:
    get:
      operationId: getControllers
      tags: [admin]
      servers: *admin
      summary: Ask every controller for its state
      responses:
        "200": {description: The states, content: {application/json: {schema: {$ref: "#/components/schemas/ControlPlane"}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}

  /v1/cluster/settings:
    get:
      operationId: getSettings
      tags: [admin]
      servers: *admin
      summary: Get the effective settings of one process, and their sources
      parameters:
        - {name: name, in: query, description: "A node or a controller; by default this node", schema: {type: string}}
      responses:
        "200": {description: The settings, content: {application/json: {schema: {$ref: "#/components/schemas/SettingsReport"}}}}
        "400": {description: The cluster has no such process, content: *problem}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/cluster/changes:
    post:
      operationId: changeCluster
      tags: [admin]
      servers: *admin
      summary: Plan or apply a change of the membership or of settings
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                add: {type: array, items: {$ref: "#/components/schemas/NewNode"}}
                cell: {type: integer, minimum: 0, description: The existing cell that the added nodes join}
                drain: &names {type: array, items: {type: string}}
                remove: *names
                rebuild_region: {type: string}
                removed_node_count: {type: integer, description: "The number of removed nodes that the map must have, or the answer is 409"}
                accept_data_loss: {type: boolean, description: Skips the proof that every video is readable without the removed nodes}
                grow: {type: boolean}
                hold: {type: boolean, description: The added nodes get no slots until they and earlier held nodes can form a cell}
                rebalance:
                  type: object
                  description: Moves whole groups from the fullest cells to the emptiest ones. It cannot be combined with another change
                  properties:
                    donors: {type: integer, minimum: 1, default: 16, description: The most cells that fill one receiver}
                    cancel: {type: boolean, description: "Ends the rebalance in progress. Groups that have arrived stay, and the others return"}
                min_group_count: {type: integer, minimum: 0, maximum: 65536, description: "Adds groups that take no uploads, as an import does"}
                is_demotion_paused: {type: boolean}
                settings:
                  type: object
                  description: Cannot be combined with another change, nor stripe.width with another key
                  properties:
                    stripe.width: {type: integer, minimum: 3, maximum: 21}
                    cache.memory_bytes: &settingValue {nullable: true, description: "A string, an integer or a boolean as in the configuration file, or null to unset the key"}
                    delete.retention: *settingValue
                    http.cache_max_age: *settingValue
                    http.drain_period: *settingValue
                    http.redirect_reads: *settingValue
                    log.level: *settingValue
                    repair.bytes_per_second: *settingValue
                    repair.delay: *settingValue
                    scrub.interval: *settingValue
                    upload.callback_url: *settingValue
                    upload.max_bytes: *settingValue
                settings_nodes: {type: array, items: {type: string}, description: Restricts settings to these nodes}
                set_urls: &nodeURLs
                  type: array
                  items: {type: object, required: [name], properties: {name: {type: string}, url: {type: string}, admin_url: {type: string}}}
                set_weights:
                  type: object
                  description: The new weights of nodes, by name
                  additionalProperties: {type: integer, format: int64, minimum: 1, maximum: 4294967295}
                set_addresses:
                  type: array
                  description: The complete new locations of nodes. Neither this nor a change of a controller can be combined with another change
                  items:
                    type: object
                    required: [name, machine, address, url, admin_url]
                    properties:
                      name: {type: string}
                      machine: {type: string}
                      address: {type: string}
                      external_address: {type: string}
                      url: {type: string}
                      admin_url: {type: string}
                add_controller: &controllerSpec
                  type: object
                  required: [name, region, address, peer_url]
                  properties:
                    name: {type: string}
                    region: {type: string}
                    address: {type: string}
                    external_address: {type: string}
                    peer_url: {type: string}
                move_controller: *controllerSpec
                remove_controller: {type: string, description: The name of a controller}
                apply: &apply {type: boolean, description: "Without it, the request only returns the plan"}
                epoch: &expectedEpoch {type: integer, format: int64, description: The epoch that the map must have}
      responses:
        "200": {description: The plan, content: {application/json: {schema: {$ref: "#/components/schemas/ChangePlan"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {description: The map is not at the requested epoch, content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/cluster/recover:
    post:
      operationId: recoverControllers
      tags: [admin]
      servers: *admin
      summary: Plan or perform the recovery from a lost controller quorum
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                apply: *apply
                epoch: *expectedEpoch
                accept_minority: {type: boolean, description: "The nodes that do not answer are stopped or lost, and not cut off"}
      responses:
        "200": {description: The plan, content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryPlan"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {description: The map is not at the requested epoch, content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/cluster/upgrade:
    post:
      operationId: upgradeCluster
      tags: [admin]
      servers: *admin
      summary: Plan or perform the permanent raise of the format version
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {apply: *apply, epoch: *expectedEpoch}}}}
      responses:
        "200": {description: The plan, content: {application/json: {schema: {$ref: "#/components/schemas/UpgradePlan"}}}}
        "400": {description: "The body is invalid, or the named members run an older release or do not answer", content: *problem}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {description: "The map is not at the requested epoch, or a node was added meanwhile", content: *problem}
        "503": {$ref: "#/components/responses/Unavailable"}

components:
  securitySchemes:
    adminToken: {type: http, scheme: bearer, description: A line of admin.tokens}
    uploadToken: {type: http, scheme: bearer, description: A line of upload.tokens}
    deleteToken: {type: http, scheme: bearer, description: A line of delete.tokens}
    listToken: {type: http, scheme: bearer, description: "A line of list.tokens. It changes nothing, but can read every video, because an ID is a credential"}
    gatewayToken: {type: http, scheme: bearer, description: "A line of gateway.tokens, valid only for videos of the S3 gateway"}
    signedURL: {type: apiKey, in: query, name: signature, description: From POST /v1/upload-urls}

  parameters:
    ID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}

  requestBodies:
    Video:
      required: true
      description: The raw bytes. An upload without a known video, audio, raster image, playlist or subtitle type gets the one that its first bytes show.
      content: {video/*: *binary, audio/*: *binary, image/*: *binary, text/*: *binary, application/*: *binary}

  responses:
    BadRequest: {description: The request or its body is invalid, headers: {Cache-Control: &noStore {required: true, schema: {type: string, enum: [no-store]}}}, content: *problem}
    Unauthorized: {description: The token is missing or wrong, headers: {Cache-Control: *noStore, WWW-Authenticate: {required: true, schema: {type: string}}}, content: *problem}
    NotFound: {description: This cluster never issued the ID, headers: {Cache-Control: *noStore}, content: *problem}
    Blocked: {description: The video is blocked, headers: {Cache-Control: *noStore}, content: *problem}
    Deleted: {description: The video was deleted, headers: {Cache-Control: *noStore}, content: *problem}
    Unavailable:
      description: >-
        Holders or controllers are out of reach, or the node sheds load or drains.
        A read with Empty-Refusal may get no body
      headers:
        Cache-Control: *noStore
        Retry-After: {required: true, schema: {type: integer}}
        Refusal-Cause: {description: The node lacks cores for a read, schema: {type: string, enum: [cores]}}
      content: *problem

  schemas:
    ID: {type: string, pattern: "^[A-Za-z0-9_-]{104}$", description: It is also the credential for reading the video}
    Problem:
      type: object
      description: RFC 9457
      required: [title, status, detail]
      properties: {title: {type: string}, status: {type: integer}, detail: {type: string, description: The cause}}
    StoredVideo:
      type: object
      required: [id, size_bytes]
      properties: {id: {$ref: "#/components/schemas/ID"}, size_bytes: *count}
    NodeURLs:
      type: object
      required: [name, region, url, admin_url]
      properties: {name: {type: string}, region: {type: string}, url: {type: string}, admin_url: {type: string}}
    NewNode:
      allOf:
        - $ref: "#/components/schemas/NodeURLs"
        - type: object
          required: [address]
          properties:
            address: {type: string, description: HOST:PORT of RPC inside the region}
            external_address: {type: string, description: "The same from other regions. Default: address"}
            machine: {type: string, description: "Default: name"}
            weight: {type: integer, description: "Default: the mean weight"}
    Placement:
      type: object
      required: [tier, size_bytes, data_fragments, replicas, fragments]
      properties:
        tier: {type: string, enum: [hot, promoted, cold]}
        size_bytes: *count
        data_fragments: *count
        total_fragments: *count
        replicas: &locations {type: array, items: {type: object, required: [node, region], properties: {node: {type: string}, region: {type: string}}}}
        fragments: &fragments {type: array, items: {type: object, required: [node, region, index], properties: {node: {type: string}, region: {type: string}, index: *count}}}
        unreachable_holders: *locations # They did not answer, so the lists above may omit their records.
        unreachable_fragments: *fragments
        missing_fragments: *fragments # Their holders answered that they lack them.
        unreadable_reason: {type: string, description: Absent if there is a replica or there are enough fragments}
        isolated: {type: boolean, description: "No node of another region answers, so the other regions may serve a video that has an unreadable_reason"}
    Explanation:
      allOf:
        - $ref: "#/components/schemas/Placement"
        - type: object
          required: [demotion_paused, regions]
          properties:
            state: *hiddenState
            demotion_paused: {type: boolean}
            regions:
              type: array
              items:
                type: object
                required: [region, node, has_replica, policy]
                properties:
                  region: {type: string}
                  node: {type: string}
                  has_replica: {type: boolean}
                  policy:
                    type: object
                    required: [action, reason]
                    properties:
                      action: {type: string, enum: [keep, release, promote, none]}
                      reason: {type: string}
                      half_life_seconds: {type: number}
                      views_per_half_life: {type: number}
                      promotion_threshold: {type: number}
                      release_threshold: {type: number}
                      min_promotion_views: {type: number, description: What a promotion needs of the last of decayed_views}
                      price_factor: {type: number}
                      decayed_views: {type: array, items: {type: number}}
                      pinned_until: *time
    SettingsReport:
      type: object
      required: [name, epoch, settings]
      properties:
        name: {type: string}
        epoch: *count
        settings:
          type: array
          items:
            type: object
            required: [key, value, source, live]
            properties:
              key: {type: string}
              value: {type: string}
              source: {type: string, enum: [default, file, environment, flag, cluster, cluster_node]}
              live: {type: boolean, description: It can change without a restart}
        rejections: &rejections {type: object, additionalProperties: {type: string}, description: "By key, why the process cannot use the cluster's value"}
    SettingsSummary:
      type: object
      description: The effective values that the status compares, by key. Absent in a sum
      properties:
        shared: {type: object, additionalProperties: {type: string}, description: They should be equal on all processes}
        sized: {type: object, additionalProperties: {type: string}, description: They should be equal on nodes with equal hardware}
        hardware: {type: string, description: The node's weight and memory}
        rejections: *rejections
    Report:
      type: object
      description: One node's account of itself, or the sum of several. Counters start with the process.
      properties:
        settings: {$ref: "#/components/schemas/SettingsSummary"}
        fast_bytes: *count
        fast_limit_bytes: *count
        capacity_bytes: *count
        capacity_limit_bytes: *count
        fast_available_bytes: &available {type: integer, format: int64, description: What the tier can still accept. Tiers and nodes on one file system each count its free space}
        capacity_available_bytes: *available
        max_replica_bytes: {type: integer, format: int64, description: The largest replica that a node admits. A sum has the largest}
        failed_volumes: *count
        disks:
          type: array
          description: The volumes of a node. Absent in a sum
          items:
            type: object
            properties:
              directory: {type: string}
              class: {type: string, enum: [fast, capacity]}
              state: {type: string, enum: [failed, stalled, slow, full, nearly_full, healthy]}
              failure: {type: string, description: The error of a failed disk}
              stalled: {type: boolean}
              allocated_bytes: *count
              limit_bytes: *count
              available_bytes: *count
              read_latency_seconds: {type: number, description: The fastest of the last four direct reads}
              write_latency_seconds: {type: number, description: The fastest of the last four synced writes of one page}
              sync_latency_seconds: {type: number, description: 'A recent median, or 0 if idle'}
        replicas: *count
        replica_bytes: *count
        hot_replica_bytes: *count
        fragments: *count
        fragment_bytes: *count
        fragment_growth_bytes_per_second: {type: integer, description: 'The net growth over the last day, without repairs and moves. It is 0 in about the first hour of a process'}
        striped_video_bytes: *count
        unready_groups: *count
        repair_queue_records: *count
        repair_remaining_seconds: {type: integer, description: 'The time until the repair queue is empty at its recent rate, or 0. The totals have the maximum'}
        repaired_records: *count
        handed_off_records: *count
        unfinished_uploads: {type: integer, description: The resumable uploads on the node's disks}
        pending_callbacks: *count
        demotion_queue_replicas: *count
        demotions: *count
        promotions: *count
        rebuilds: *count
        cross_region_sent_bytes: *count
        reads: *count
        failed_reads: *count
        uploads: *count
        served_bytes: *count
        recent_requests:
          type: object
          description: One node's requests of the last 20 to 30 s by kind, and their failures by reason
          additionalProperties: {type: object, properties: {total: *count, failed: {type: object, additionalProperties: *count}}}
        read_latency:
          type: object
          description: "The time to the first chunk: cumulative counts at bounds_seconds, and then the total"
          properties: {bounds_seconds: {type: array, items: {type: number}}, counts: {type: array, items: *count}}
        hottest_videos: {type: array, items: {type: object, properties: {id: {$ref: "#/components/schemas/ID"}, views_per_second: {type: number}}}}
    Status:
      type: object
      required: [cluster_id, epoch, videos, degraded_videos, at_risk_videos, unassessed_groups, totals, regions, nodes, control_plane]
      properties:
        collected_at: *time
        cluster_id: {type: string}
        epoch: *count
        reported_by: {type: string}
        stripe_width: *count
        format_version: *count
        demotion_paused: {type: boolean}
        moving_slots: {type: integer, description: "Slots with a move in progress, plus an estimate of those that wait for the first start of an added node"}
        videos: *count
        hot_videos: *count
        committed_videos: {type: integer, description: Cold or promoted}
        deleted_videos: *count
        fault_budget_whole: {type: boolean, description: "No video is degraded, no group is unassessed or catching up, and no disk is stalled"}
        degraded_videos: {type: integer, description: Videos whose reachable holders fall short of the target layout}
        at_risk_videos: {type: integer, description: Videos that would not survive the further loss of a region plus two machines}
        unreadable_videos: {type: integer, description: Videos with no replica and too few fragments on the reachable holders}
        upload_groups: *count
        unwritable_groups: {type: integer, description: Upload groups with too few reachable candidates that have a working disk with free space}
        age_seconds: {type: number, description: The time from collected_at to the response}
        health: {$ref: "#/components/schemas/Health"}
        links: {type: array, items: {type: object, properties: {regions: *names, state: {type: string, enum: [connected, cut, unknown]}}}}
        blocked_groups: {type: integer, description: Groups that cannot serve until enough candidates confirm their tombstones}
        unassessed_groups: {type: integer, description: "Groups with too few reachable candidates to count their videos, or with records that could not be compared"}
        recommended_stripe_width: *count
        days_until_full: {type: number, description: "The time until the capacity tier of a region is full at its recent growth. It is absent without growth"}
        storage_ratio: {type: number, description: "Bytes allocated to records, unreclaimed ones included, per byte of video. It leaves out the index"}
        totals: {$ref: "#/components/schemas/Report"}
        control_plane: {$ref: "#/components/schemas/ControlPlane"}
        rebalance: {$ref: "#/components/schemas/Rebalance"}
        stop_sets:
          type: array
          description: Disjoint sets of machines. Without any one set, no video is at risk and the controllers have a quorum
          items:
            type: object
            required: [region, machines, nodes]
            properties:
              region: {type: string}
              machines: {type: array, items: {type: string}}
              nodes: {type: array, items: {type: string}, description: All nodes of these machines}
        cells:
          type: array
          items:
            type: object
            properties:
              index: *count
              nodes: *count
              reachable_nodes: *count
              fast_fill: &fill {type: number, description: "The share of the tier that is not free, in the cell's fullest region"}
              capacity_fill: *fill
              upload_share: {type: number, description: The share of new videos that go to the cell}
        regions:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Report"
              - {type: object, required: [name, nodes, reachable_nodes], properties: {name: {type: string}, nodes: *count, reachable_nodes: *count}}
        nodes:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Report"
              - type: object
                required: [name, region, machine, state, reachable, safe_to_stop]
                properties:
                  name: {type: string}
                  region: {type: string}
                  machine: {type: string}
                  state: &state {type: string, enum: [joining, active, draining, down, removed]}
                  admin_url: {type: string}
                  reachable: {type: boolean}
                  cell: *count
                  version: {type: string}
                  newest_format_version: &newestFormatVersion {type: integer, description: "The highest that the process supports. Absent if it is silent"}
                  uncommitted: {type: boolean, description: "The map does not name its disks yet, so it counts as lost"}
                  unconfirmed_copy: {type: boolean, description: "Its directories are copies, and it has not caught up since"}
                  safe_to_stop: {type: boolean, description: "Without this machine no video is at risk and writes continue, and the node can restart"}
                  unsafe_to_stop_reason: {type: string, description: "Why writes would fail without the node, or why it could not serve after a restart"}
                  certificates: &certificates
                    type: array
                    items:
                      type: object
                      required: [use, expires_at]
                      properties:
                        use: {type: string, enum: [process, ca, http, admin]}
                        expires_at: {type: string, format: date-time}
                        restart_error: {type: string, description: What is wrong with the files on the disk}
                        trust: &trust
                          type: object
                          description: Fingerprints of the CAs of the running process, or in restart_trust of its files
                          properties:
                            issuer: {type: string}
                            trusted_cas: {type: array, items: {type: string}}
                        restart_trust: *trust
                  slow: {type: boolean, description: Most nodes of its region and cell get late answers from it}
    Health:
      type: object
      required: [verdict, summary, safe_to_stop, findings]
      properties:
        verdict: &verdict {type: string, enum: [healthy, degraded, at_risk, unknown, unavailable]}
        summary: {type: string}
        first_step: {type: string}
        safe_to_stop: {type: string}
        unsafe_to_stop_reason: {type: string}
        findings:
          type: array
          description: The most severe first
          items:
            type: object
            required: [kind, label, verdict, summary]
            properties: {kind: {type: string}, label: {type: string}, verdict: *verdict, summary: {type: string}, first_step: {type: string}, nodes: *names}
    ControlPlane:
      type: object
      required: [controllers, reachable_count, has_quorum]
      properties:
        reachable_count: *count
        leader: {type: string}
        has_quorum: {type: boolean}
        newest_format_version: {type: integer, description: The highest that the answering node supports}
        controllers:
          type: array
          items:
            type: object
            required: [name, region, is_reachable]
            properties:
              name: {type: string}
              region: {type: string}
              is_reachable: {type: boolean}
              role: {type: string, enum: [leader, follower, learner, waiting]}
              epoch: *count
              leader: {type: string}
              problem: {type: string, description: Why the controller refuses changes}
              needs_recovery: {type: boolean}
              clock_millis: {type: integer, format: int64, description: "The controller's time, against which it checks the deadline of a change"}
              raft_term: {type: integer, description: It changes with each election}
              is_excluded: {type: boolean, description: "It has reached a leader for 10 s or more, without voting under one"}
              disk:
                type: object
                description: The space of its data directory, counted up to 10 GiB
                properties: {directory: {type: string}, limit_bytes: *count, available_bytes: *count, failure: {type: string, description: The error of its latest write probe}}
              newest_format_version: *newestFormatVersion
              is_starting: {type: boolean, description: Its first election may still be in progress}
              certificates: *certificates
              settings: {$ref: "#/components/schemas/SettingsSummary"}
              silent_nodes: *names
              mass_failure_regions: *names
              rebalance_wait_reason: {type: string, description: What the first exchange waits for. Only the leader sets it}
    Rebalance:
      type: object
      description: The rest of a rebalance. It is absent if there is none. All sizes are estimates
      required: [exchanges, size_bytes, node_bytes]
      properties:
        size_bytes: *count
        node_bytes: {type: integer, format: int64, description: "The sum, over the exchanges, of what a node of the smaller cell sends or receives"}
        exchanges:
          type: array
          description: Only the first can have started
          items:
            type: object
            properties:
              donor: *count
              receiver: *count
              phase: {type: string, enum: [queued, merged, moving]}
              is_canceled: {type: boolean}
              group_count: *count
              size_bytes: *count
              remaining_slot_count: {type: integer, description: "The slots that have yet to arrive, or to return after a cancellation"}
    Map:
      type: object
      required: [cluster_id, epoch, regions, stripe_width, nodes]
      properties:
        cluster_id: {type: string}
        epoch: *count
        regions: *names
        stripe_width: *count
        settings:
          type: array
          description: The values of `coralreel cluster set`. One without a node applies to every process
          items: {type: object, required: [key, value], properties: {key: {type: string}, value: {type: string}, node: {type: string}}}
        group_widths: {type: array, items: *count}
        format_version: *count
        group_count: *count
        cell_count: *count
        rebalance: {$ref: "#/components/schemas/Rebalance"}
        move_count: *count
        is_demotion_paused: {type: boolean}
        nodes:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/NewNode"
              - {type: object, properties: {state: *state, disk_id: {type: string}, cell: *count, slot_count: *count, incoming_move_count: *count, outgoing_move_count: *count}}
    ChangePlan:
      type: object
      required: [epoch, next_epoch, is_applied]
      properties:
        epoch: *count
        next_epoch: {type: integer, format: int64, description: It equals epoch if nothing changes}
        is_applied: {type: boolean}
        move_count: *count
        deferred_move_count: *count
        added_group_count: *count
        new_cell_count: {type: integer, description: "The cells that get their first groups, at once or when their nodes join"}
        rebalance: {$ref: "#/components/schemas/Rebalance"}
        moved_share: {type: number}
        hold:
          type: object
          properties: {held_node_count: *count, min_cell_size: *count, moved_share_without_hold: {type: number}}
        changed_settings:
          type: array
          description: An empty value means that the cluster map has none
          items: {type: object, properties: {key: {type: string}, node: {type: string}, old_value: {type: string}, new_value: {type: string}, effects: *names}}
        rollout:
          type: object
          description: Which processes have applied a change of settings other than stripe.width
          properties:
            confirmed_count: *count
            unconfirmed: {type: array, items: {type: string}, description: "They have not answered, and apply the change when they receive the map"}
            rejected: {type: object, additionalProperties: {type: string}, description: "By process, why it cannot use a value"}
        changed_urls: *nodeURLs
        changed_fields:
          type: array
          description: The addresses, machines and weights that change. An added controller has no old values, and a removed one no new values
          items: {type: object, properties: {name: {type: string}, field: {type: string}, old_value: {type: string}, new_value: {type: string}}}
        warnings: *names
        nodes:
          type: array
          nullable: true
          items:
            type: object
            properties: {name: {type: string}, old_state: *state, new_state: *state, gained_slot_count: *count, lost_slot_count: *count}
    UpgradePlan:
      type: object
      required: [epoch, is_applied, format_version, next_format_version]
      properties:
        epoch: *count
        next_epoch: *count
        is_applied: {type: boolean}
        format_version: *count
        next_format_version: {type: integer, description: It equals format_version if there is nothing to do}
        node_count: *count
        controller_count: *count
        lagging_members: {type: array, items: {type: string}, description: They have not confirmed the raised map within 15 s}
    RecoveryPlan:
      type: object
      required: [epoch, is_applied, founder]
      properties:
        epoch: *count
        next_epoch: *count
        is_applied: {type: boolean}
        founder: {type: string, description: The controller that starts the new generation}
        reachable_node_count: *count
        unreachable_nodes: {type: array, nullable: true, items: {type: string}}

# With one machine down, 1,024 slow uploads blocked every S3 write

**Found by** an independent stress test.

**Cause.** The extents held all 512 upload slots of both remaining nodes, and each batch of the index needs uploads of its own.

**Fix.** A node has 64 more slots for journal videos. A lower limit in the gateway would not do, because several gateways share the nodes.

**Cost.** Up to 32 MiB more of buffers in a node.

**Test.** `TestSlowUploadsLeaveRoomForTheS3Journal`.

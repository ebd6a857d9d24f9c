# The gateway reset a reader that paused for 30 s

**Found by** a test of public bug reports. ffmpeg wrote 1.1 of 30 MB, and one raw copy exited with 0. mpv, VLC and GStreamer recovered.

**Cause.** A write whose client acknowledged nothing for 30 s failed. Nodes had dropped that limit.

**Fix.** The gateway shares the nodes' list of stalled connections, now `httputil.StalledList`. Such a connection is reset only when its resources are needed:
at `max_connections`, at the limit of downloads, beyond 1 GiB of stalled send buffers, and at a shutdown.

**Cost.** Unlike on a node, a paused download keeps its buffers and its connections to nodes. The limit of downloads bounds them, as it does for slow readers.

**Tests.** `TestPausedDownloadResumes`, `TestNewConnectionReplacesPausedDownload`, `TestNewDownloadReplacesPausedDownload`, `TestShutdownDoesNotWaitForPausedDownload`.

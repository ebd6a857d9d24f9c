# Refused uploads counted as deleted videos

**Symptom.** `deleted_videos` rose although no client had deleted anything.

**Cause.** A gateway removes the replicas of a refused upload with a tombstone, and `status` counted tombstones.

| Option | Result |
| --- | --- |
| Rename the figure to "deleted or aborted" | Tried first. The field `deleted_videos` stayed wrong |
| A second kind of tombstone | Not built. Repair, handoff, the log and the export would each have to carry the kind |
| Each gateway counts its aborts | Not built. The count would be lost with the gateway's disk, and in an export |
| **A second tombstone under a recognizable ID** | Chosen. Everything that carries tombstones carries it. The index counts these *abort markers* per group |

**Cost.** An abort stores two tombstones instead of one, in the same request. Markers begin with format version 2, because the index of release 0.4.0 has no key for their count.

**Tests.** `TestRefusedUploadIsNoDeletedVideo` and `TestAbortMarkerCountSurvivesRestarts`.

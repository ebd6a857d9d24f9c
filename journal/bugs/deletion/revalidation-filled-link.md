# Revalidations filled the links, and trusted another node's cache

**Found by** an independent review of the fix that made `HEAD` and `304` read one chunk.

| Symptom | Cause |
| --- | --- |
| With 40 revalidations a second on links of 10 Mbit/s, 10 of 15 new views got `503` | Each rebuilt a chunk, with the priority of an admitted view |
| In an isolated region, `HEAD` confirmed 11 of 12 unreadable videos whose first MiB had been prefetched | Another node served that chunk from its cache |

**Fix.** The gateway itself asks for the manifest, from a replica or from as many fragments as a rebuild needs. No cache answers that, and no chunk is transferred.
A video of one chunk has no manifest, so it is still read. Both have the priority of a new view.

**Cost.** A gateway outside the video's cell calls the remote holders itself. Revalidations of videos of one chunk compete with new views for a full link.

**Tests.** `simulation.TestConfirmationOfAColdVideoTransfersNoChunk` and `TestPartInAnotherNodesCacheConfirmsNothing`.

# A cold object in parts of 2 MiB read 4.5 times slower than in one

**Found by** a test of public bug reports.

**Cause.** A download opened only its next extent, 1 MiB before it was needed, so each extent cost a round trip between regions.

**Fix.** It opens the extents that start within a window. The window begins at 1 MiB, and grows fourfold, up to 16 MiB or eight extents, whenever the client has waited 20 ms for a chunk.

| 40 MiB, cold, 15 local nodes with 80 ms between regions, three alternating runs on busy cores | In one part | In 20 parts |
| --- | --- | --- |
| Release 0.6.0 | 0.47, 0.40, 0.39 s | 1.80, 1.82, 1.79 s |
| With the window | 0.47, 0.42, 0.43 s | 0.47, 0.50, 0.44 s |

Each figure is the faster of a run's two reads.

**Rejected, unmeasured.** A fixed window, or one that grows with the bytes sent. Either makes a player that reads at its bitrate hold eight connections, and rebuild extents that it may skip.

**Cost.** Up to 1,024 more streams per gateway. A fast reader that leaves early has started up to eight rebuilds.

**Tests.** `TestColdPartsAreReadConcurrently`, `TestPlayerAtItsBitrateOpensOnePartAhead`, `TestReaderContinuesWithoutExtraExtents`, `TestAbandonedReaderReleasesItsOpenedParts`.

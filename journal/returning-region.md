# A returning region receives only its fragments

A region that returned copied both replicas of each upload of its outage, although they were due for demotion, and its encoder fetched the same video again.

West was down while 160 videos of 8.3 MB were uploaded and cooled. It keeps 0.62 of their bytes. The machine was overloaded, and each figure is one run.

| Change, cumulative | Bytes between regions per byte, at 800 Mbit/s | At 200 Mbit/s |
| --- | --- | --- |
| 0.6.0 | 2.28, in 23 s | 2.9, measured earlier |
| A holder of a replica encodes for the region | 1.21, in 9 s | |
| Due videos are not copied | 0.65, 0.64, in 10 s | 1.18 |
| A running encoding is shared with later coordinators | | 0.92 |
| Handoffs do not ask whether a stripe is possible | 0.64, in 8 s | 1.03, 1.10, in 27 to 29 s |

The least time is 4.1 s at 800 Mbit/s, and 16.5 s at 200. The rest is the region's start, and the coordinators' periods.

## Decisions

- **The coordinator chooses the substitute encoder.** If the region's encoder forwarded the request, the coordinator would take the slow transfer for a stall, and ask the next candidate too.
- **A copy waits only while the video is durable, is due, and is not watched here.** The holders stop calling it due when demotion is paused, or after 30 s of failures, so nothing waits for a demotion that never comes.
- Videos of one chunk are copied as before, because the question costs as much as the copy.

## Wrong guess

The simulation sent every video whole in 8% of its seeds. I blamed an encoder that had not noticed the return, and delaying the encoders changed nothing.
The third candidates saw the region's primaries before its other holders, took a stripe for impossible, and handed their replicas off. Without that condition, 240 seeds pass.

## What remains

At 200 Mbit/s the figure is above the target of 0.9. The probable cause is the second pass: the substitute gives up on a slow holder, and the region's encoder then fetches the whole video.
In the simulation, links of 1 Mbit/s carried 1.6 to 4 bytes per byte. The second pass should use a substitute too.

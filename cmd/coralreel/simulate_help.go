package main

const simulateHelp = `Compare the tiering policy with other policies on a synthetic trace or an access log.

Policies, of which the best variant is chosen in hindsight:
  age            keeps the newest uploads that fit, and never promotes (f4)
  last_access    releases the longest-idle videos, and promotes only in the warm-up (CubeFS)
  lru            promotes on a miss; 4 variants
  tinylfu        W-TinyLFU with exact counters; 5 variants
  tinylfu_sized  the same with size-aware admission; under "extensions" in the JSON
  oracle         knows every true request rate and minimizes the cost; synthetic traces only

The cost covers fast-tier bytes, cross-region bytes, disk operations and penalties. Moves are
promotions and releases per region. Seeks and disk time per read are modelled, for capacity disks
with 8 ms per seek and 200 MB/s. They cover rebuilds, promotions and stripe writes.

With --storage-ratio, each policy gets the fast-tier budget at which its mean storage ratio has that
value. A ratio that the stripes alone exceed at --stripe-width is refused.

A synthetic library holds 75 days of uploads of 2 to 60 MB. Demand is log-normal, decays with age,
drifts, and follows each region's time of day. Half the videos have a home region, and a quarter
of the reads ask for the first eighth. A warm-up of 30 days is not measured. Workloads:
  standard                750 reads per video; the top 1% take 84%; a tenth of the first rate after
                          a week; revivals are 5% of the reads, viral bursts 3%, crawlers 0.5%
  sparse, dense           75 or 6,000 reads per video
  flat                    the top 1% take 41%
  fast-decay, slow-decay  demand halves in about 3 hours or 9 days, instead of a day
  volatile                three times the drift; revivals 25%, bursts 15%
  crawled                 crawlers 10%

An access log has a header, and rows in any order, separated by commas, semicolons, tabs or "|".
Common names such as timestamp and bytes_sent work too. The first four columns are required:
  time          Unix time (s, ms, µs or ns), a year-first date or the common log format; UTC by default
  video_id      any text
  region        at most three names
  size_bytes    of the whole video, in at least one of its rows: 8300000, "8,300,000" or 8.3 MB
  served_bytes  default: the whole video
  offset_bytes  the start of the range; a positive one continues a view
  method        GET (default), POST or PUT for an upload, or DELETE; HEAD and OPTIONS are skipped
  status        rows outside 2xx are skipped
  created_at    the upload time; a video without one is old, and starts cold
The first fifth of the log, at most 30 days, is the warm-up. The library is the videos in the log, so
raise --budget-percent if many never appear. It takes 24 bytes of memory per row and about 2 KB
per video, for at most 2 million videos.

With --replay, a small synthetic trace runs for 60 half-lives against an idle local cluster, and the
command fails unless the simulator predicts its demotions, promotions and rebuilds within 15%.
The fast tier has space, so this does not check the reaction to pressure.`

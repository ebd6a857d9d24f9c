# Wrong statements of the dashboard

**Found by** an independent test of the dashboard in a browser.

| Symptom and cause | Fix |
| --- | --- |
| The rate of promotions was three times that of demotions, because each region counts its own | The rate says so. No counter knows how many distinct videos the regions promoted |
| With two regions stopped, the first step was only "Restart no node" | It goes on to the case that no other region answers |
| The two ends of a cut link said "At risk", and the third region "Degraded" | The summary says that verdict and counts are the view of the reporting node |
| A private URL was called an incomplete ID | The page says that it cannot be looked up |
| "Promoted in every region" stayed after a demotion | An outcome disappears once a later explanation contradicts it |
| A video's page ignored `demotion_paused` | It shows the pause |
| Storage, repair and a region's figures lacked `≥` with a node down | One function formats every partial sum |
| A stale page's legend said "0 reads/s" | It shows a dash |
| "Ask another node" dropped the open video | The links keep it |
| "Degraded" had a contrast of 3.7:1 | A darker color |

"Deleted 12" in a new local cluster is correct: `dev up` uploads and deletes probe videos, as its manual says.

**Cost.** None.

**Test.** `TestFaults` in `internal/api/dashboard`, which runs a browser.

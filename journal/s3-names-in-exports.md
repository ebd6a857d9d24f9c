# An export restores the S3 names of one moment

An export judged completeness per video. An S3 name depends on a set of videos: a checkpoint, every later segment, and the extents.
Two independent failures followed: an [interrupted update](bugs/export/interrupted-export-lost-s3-names.md) and an [export without a pause](bugs/export/unpaused-export-lacked-extents.md).

## The rule

The export cannot read the journal, which is encrypted under `names.key`. It does not need to: the names of a moment need only videos that exist at that moment.

1. List the tombstones. Those of S3 videos go to `incomplete/tombstones/`, which no import reads.
2. List the videos, and keep the IDs of the journal. They define the moment. T is the latest time in a listed S3 ID, or the present if that is later.
3. List again, and copy. An S3 video that has a file keeps it, even if the cluster has deleted it since step 1.
4. List the tombstones again. Fail for a new one without a file, if its ID is older than T plus a minute.
5. Write the IDs into the manifest, and only then apply the tombstones of step 1.

Markers are exempt, because each batch deletes one even during a pause, and no name needs one. The export knows them by their size.

## Options

| Option | Why it lost |
| --- | --- |
| Copy first and record every tombstone last | An interrupted export would restore native videos that were taken down, and a crash among the tombstones would still lose the names |
| Give the export `names.key`, and replay the journal | It would tell exactly which videos are needed. But the backup machine would hold the key to every access key, and `coralreel` would link the index |
| Let the export pause collection | It needs the index's database or a gateway, and a pause can end during the run. The check would still be necessary |
| Repeat the copy until no video is missed | A gateway collects continuously, so it need not converge. The operator's repetition does the same, and resumes |
| Define the moment by a time, for `rebuild --until` | It was the first design. A gateway or an exporter with a wrong clock [restored other names](bugs/export/export-moment-depended-on-clocks.md) |
| Leave out the journal after T, so that `rebuild` needs no `--until` | An ID has the clock of whichever node took the upload, so a cut by that time can leave a gap |
| Keep S3 videos divided among the parts | Parts run at different times, on different machines, and a tombstone has no time. One updated part would drop a journal whose replacement is in a part that failed |

## Cost

- A second listing of the videos, and in a cluster with S3 videos of the tombstones too.
- The check is conservative. Without a pause, it also fails for a video that had lost its last name before T.
- One process exports all S3 videos: `--part` divides only the others.
- The manifest, and the exporter's memory, take about 110 bytes for each journal video.

# `upload --resume` trusted its file

**Found by** an independent test of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A replaced clip got the ID of its earlier bytes | Only the size and the modification time were compared | The file is hashed against the recorded ID. `--content-type` must match too |
| Against a successor cluster it printed IDs that were never stored there | One recorded video stood for all | `Stat` confirms each one |
| Through a symbolic link it uploaded everything again | The key had the logical working directory | The directories of both paths are resolved |

A recorded video that is not readable fails its line. To upload it again would undo a takedown, or duplicate a video that is only unreachable.
The format is unchanged, and now also loads with a byte order mark or extra spaces.

**Cost.** A repeated command reads every recorded file, and sends one `HEAD` for each.

**Tests.** `TestResumeComparesTheBytesAndTheType`, `TestResumePrintsOnlyReadableVideos` and `TestResumeRecognizesEverySpellingOfADirectory`.

# Commands refused or misread ordinary input

An independent test of the manual found these.

| Input | Result | Fix | Test |
| --- | --- | --- | --- |
| `delete -` with UTF-16, CR line ends, quotes or comments | Refused | It reads them | `TestDeleteReadsListsAsEditorsWriteThem` |
| `delete -` with an empty list | Exit code 0, as after a takedown | Exit code 2 | The same |
| `read-url --expires-in 1d`, and likewise `promote --for` | Refused, although settings take days | The flags use the settings' parser | `TestDurationFlagsTakeTheUnitsOfSettings` |
| `demote --keep-pins` of a video that was deleted since its listing | Failed, so the runbook always did beside an S3 gateway | It skips the video | `TestDemotionThatKeepsPinsSkipsDeletedVideos` |
| `routes` on a file of another group | The replacement had the caller's group | It keeps the owner and the group, or fails | `TestRoutesKeepTheGroupAndTheModeOfAFile` |
| `cache.memory_bytes=4` | A cache of 4 bytes | A size from 1 to 4,095 bytes is refused | The table of invalid settings in `internal/platform/config` |

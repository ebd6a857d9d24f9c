# `upload` and `download` used other files than those named

**Found by** an independent test of the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `upload LINK/../clips` published the files of `./clips` | `filepath.WalkDir` removes `..` lexically | Such a directory is resolved first | `TestUploadResolvesALinkBeforeItsParent` |
| The resume file, with every ID, became a video | Nothing excluded it | Any file with its header is skipped in a directory, and refused as an argument. The command's own one is skipped there too, because `*` matches it on the second run | `TestResumeFileIsNeverUploaded` |
| `download -o /dev/stdout >> FILE` replaced `FILE` | The link was followed to the file | A path that leads to a descriptor is written through it | `TestDownloadWritesAtTheOffsetOfADescriptor` |
| `download` refused a name of 244 bytes | The temporary name was longer | It has a fixed length | `TestDownloadWritesTheFileThatItsPathNames` |
| One failed file printed no line, so `xargs` shifted later IDs | A batch of one returned early | It prints first | `TestFailedUploadOfOneFileHasItsLine` |

**Cost.** `upload` reads the first 256 bytes of each file once more.

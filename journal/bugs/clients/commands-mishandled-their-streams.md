# Four commands' faults with streams and signals

**Found by** an independent test of the clients. None of the fixes has a cost.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `cluster show >/dev/full` exited with 0 | Many commands dropped the error of their text output | Every command's output keeps its first error, which fails the command | `TestFailedOutputFailsTheCommand` |
| `download -o /dev/stdout --json` appended JSON to the video | Only `-` counted as standard output | The command compares the files | `TestDownloadRefusesJSONInTheVideosOwnFile` |
| A hangup left the temporary file of a download | SIGHUP killed the process | It ends the download as an interrupt does | `TestDownloadRemovesItsTemporaryFileAfterAHangup` |
| `--ca-file` with a pipe trusted nothing | The check emptied the pipe before `crypto/x509` read it | It is copied to memory, like a file with a byte order mark | `TestCAFileMayBeAPipe` |

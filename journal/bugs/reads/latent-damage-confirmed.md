# `HEAD`, `upload --resume` and a repeated `export` missed damage that no node had noticed

**Found by** an independent review of the read path.

**Symptom.** The middle of every fragment of a cold video is overwritten, which exceeds the fault budget. No `GET` completes, but `HEAD` gets `200`, and a repeated `export` exited with 0. It kept its file.

**Cause.** Both checked that a replica or enough fragments deliver the manifest, and read no other bytes. They failed only after a read or the scrubber had made the holders discard those records.

**Fix, for `export`.** It asks for `/v1/videos/{id}/verification`. The holders of a cold video read their fragments back, as before a release, so no shard is transferred.
For a video with replicas, or with too few intact fragments, the node reads every chunk at background priority. Downloading each video again was rejected: it would make a resumed export
as long as a new one, and add a view to the heat of every video.

**Cost.** A repeated export makes the disks read 1.8 times the cold bytes and once the hot ones, and waits for one more round trip per cold video. A node of 0.3.0 lacks the path, and is asked with `HEAD`.
Wrong fragments that pass their checksums are not found.

**Fix, for `upload --resume`.** It printed the ID of such a video with exit code 0, after which a user may delete the only intact copy. It now makes the same request, at the same cost.
The command has only the upload token, so the request accepts that token too. Its caller also needs the ID, with which a `GET` already reads the whole video.

**Open, for `HEAD`, `304` and `Stat`.** A build in which they read the whole video was tried. With 40 revalidations a second of 600 KB videos on links of 10 Mbit/s, and busy cores, 564 of 600 got `503`.
A read-back on the holders would spare the links, but lets a request without a token or a body cost up to 3 GiB of disk reads, which no disk completes within the 4 s of a `HEAD`. It was not built.
No cheaper check exists, because only a read of a sector shows its damage.

**Tests.** `e2e.TestResumedUploadFindsLatentDamageInBothTiers`, `TestResumeFailsForLatentDamage`, `e2e.TestRepeatedExportFindsLatentDamageInBothTiers`, `archive.TestRepeatedExportFailsForLatentDamage`, and `simulation.TestVerification*`.
`simulation.TestVideoWithLatentDamageInEveryFragmentIsNotConfirmed` is the expected failure for `HEAD`.

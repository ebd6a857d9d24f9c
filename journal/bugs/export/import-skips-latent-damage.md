# `import` reported an unreadable video as already present

**Found by** a tester of the operator's tools.

**Symptom.** Every replica or fragment of a video has damage that no read or scrub has met, which exceeds the fault budget. An import of an intact export stored nothing and exited with 0, and `download` then failed.

**Cause.** The import consulted only the holders' indexes.

**Fix.** A node answers `409` only after the [verification](../reads/latent-damage-confirmed.md) that a repeated `export` requests. A failed one makes the holders discard the corrupt records, so the same request stores the body.
If the indexes still report a durable video, the answer is `503`, and the command makes up to five attempts.

**Cost.** A repeated import makes the disks read as much as a repeated export. A node of 0.3.0 or older still answers from the indexes.

**Test.** `simulation.TestImportRestoresLatentDamageInBothTiers`.

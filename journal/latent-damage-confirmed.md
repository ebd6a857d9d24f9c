# `HEAD` and a repeated `export` miss damage that no node has noticed (open)

**Found by** an independent review of the read path.

**Symptom.** The middle of every fragment of a cold video is overwritten, which exceeds the fault budget. No `GET` completes, but `HEAD` gets `200`, and a repeated `export` exits with 0. It keeps its file.

**Cause.** Both check that enough fragments deliver the manifest, and read no other bytes. They fail only after a read or the scrubber has made the holders discard those fragments.

**Not fixed.** Only a read of the whole video shows such damage. That would make each `HEAD` cost a view, and each repeated export a full one, so it was not built.
An export into an empty directory reads every byte.

**Test.** `simulation.TestVideoWithLatentDamageInEveryFragmentIsNotConfirmed` is an expected failure.

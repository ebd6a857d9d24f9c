# An idle disk that failed every write stayed healthy

**Found** by an independent test of the dashboard.

**Symptom.** A disk with `EIO` on every write or fsync was named after 54 to 77 s, instead of 10 s.

**Cause.** The write probe only measured, and dropped every error.

**Fix.** After an error other than a shortage, the probe repeats its write in a new file, because the old one may have a bad sector. A second error fails the volume.

**Test.** `TestProbesFailIdleVolumeThatCannotWrite`.

# Two rotations of a read key at once lost one

**Found by** an independent test of the gateway. Both commands succeeded, one printed a key that was never valid, and the key from before both stayed valid.

**Cause.** The command read the keys, and replaced the whole list without a condition.

**Fix.** It sends only the new key, and the writer puts that before the bucket's current one. So no request carries an old key, not even into a recreated bucket.

**Cost.** None.

**Test.** `TestSignedReadCoversItsPrefixOnly`, whose rotations no longer name the previous key.

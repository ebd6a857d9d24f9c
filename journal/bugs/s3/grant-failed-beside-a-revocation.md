# `key grant` failed while another key was being revoked

**Found by** an independent test of key rotation: 7 of 72 grants failed, and advised replacing the policy, which can restore revoked rights.

**Cause.** `key revoke` deletes the key first, so that it stops working at once, and then removes its grants bucket by bucket. A grant in between found a policy that names a deleted key.

**Fix.** A grant also removes the statements that earlier grants wrote for keys that no longer exist. That covers an interrupted revocation too. A hand-written statement with such a key is still an error.

**Cost.** None.

**Test.** `TestGrantSucceedsBeforeTheGrantsOfADeletedKeyAreRemoved`.

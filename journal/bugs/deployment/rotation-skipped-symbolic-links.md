# Rotation skipped a process directory that is a symbolic link

An independent test of the operator's tools found that `secrets retire-tokens` exited with 0, while a node whose directory was a link still deleted videos for the retired token.

**Cause.** `DirEntry.IsDir` does not follow links, whereas the runbook's `list_hosts` includes them.

**Fix.** Every rotation step follows links. A dangling one fails the step before the authority changes. It costs nothing.

**Test.** `TestRotationFollowsSymbolicLinks`.

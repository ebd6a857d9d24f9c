# The Debian package failed to install if its group existed

**Found by** an independent test of the package: with a group `coralreel` but no such user, `postinst` exited with 9.

**Cause.** One command created both, and only the user was checked.

**Fix.** Each is created if it is missing. **Cost:** none.

**Test.** `TestPackageInstallsWithAnExistingUserOrGroup`.

# The manual of the package and the archive had 38 dead links

**Found by** an independent review of the release.

**Cause.** `deploy/release.sh` left out `journal/`, to which 27 links lead, and every source file that a page names.

**Fix.** It copies every Markdown file, and each file to which one links. One link to a directory now names a file.

**Cost.** The journal is in the package.

**Test.** `TestReleasedManualHasNoDeadLink` unpacks both, and found the 38 in each.

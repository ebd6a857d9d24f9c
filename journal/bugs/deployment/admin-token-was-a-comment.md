# `read_admin_token` exported a comment

An independent test of the manual named the first admin token. Every runbook then got `401`, and some retried forever.

**Cause.** The function, and the manual's examples, took the file's first line.

**Fix.** They take the first token, and the function fails if there is none.

**Test.** `TestAdminTokenIsTheFirstLineThatANodeAccepts`.

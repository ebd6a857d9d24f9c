# The database's password appeared in an error and in a file name

**Found by** an independent test of the manual. A syntax error within three lines of `database` logged that line. `host=... password=...` became the name of a SQLite file, and `init` succeeded.

**Cause.** The TOML error quoted its surroundings, and everything without `://` was a path. A test for twins found two more: pgx quotes a password that has an unescaped `@`, `/` or `&`,
because it lands in another part of the URL, and an invalid endpoint was quoted with its credentials.

**Fix.** A TOML error has a line and a column only. `database` and `standby_database` are a path or a well-formed URL, and their refusal quotes nothing. An endpoint's error omits its credentials and parameter values.

**Test.** `TestErrorsOmitThePassword`, `TestValidDatabasesAreAccepted`.

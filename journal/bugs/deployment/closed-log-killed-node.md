# A closed log pipe killed a node

An independent test of clients ended the readers of three nodes' logs. One delete then killed all three, as the client failed over from each to the next.

**Cause.** Go raises SIGPIPE for a failed write to standard error, unless the program itself ignores that signal.

**Fix.** `logging.NewLogger` ignores it, for nodes, controllers and S3 gateways alike. The lines are lost, as after any failed write.

**Test.** `TestProcessOutlastsTheReaderOfItsLog`.

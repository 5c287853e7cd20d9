# TOOL-40: the first signal did not end a command that was blocked on a pipe

**Found by** a model tester, and repeated by a model reviewer: `txn` on an open standard input, and `import` of a FIFO without a writer, ignored SIGINT.

**Cause.** The first signal only cancels the context, which no read, write or open of a file observes.

**Fix.** Those calls run in a goroutine, which the command abandons a second after the signal. That second lets it still print a result.

**Cost.** One goroutine for each write to standard output; not measured.

**Test.** `TestFirstSignalEndsCommandThatIsBlockedOnPipe`.

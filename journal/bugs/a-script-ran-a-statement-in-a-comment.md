# `tallow sql` ran a statement that stood in a comment

**Found by** a model-run outside test of the clients.

**Showed.** A `TRUNCATE ... PURGE` inside a nested comment was run. Statements were also cut inside `$$a;b$$` and `E'a\';b'`.

**Cause.** The command had a lexer of its own, which differed from the server's.

**Fix.** `Script` cuts with the server's `Lexer`. That now stands behind a bad token when it refuses one, so the cutting goes on and the server names the fault.

**Test.** `StatementsTest` of the command line, and `SqlCommandTest.aStatementInANestedCommentIsNotRun`.

**Cost.** None.

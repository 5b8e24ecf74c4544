# A reply that fell silent hung the commands

**Found by** a model-run outside test of tenants.

**Showed.** `tallow export` and `tallow sql` still waited four minutes after the link went quiet in the middle of a reply.

**Cause.** The JDK's time-out ends with the headers.

**Fix.** `WatchedBody` fails a body that is silent for the client's time-out, or 75 s if that is less. The request is then repeated where that is safe.

**Test.** `RetryTest.aReplyThatFallsSilentIsAskedForAgain`.

**Cost.** A timer for each piece of a reply, in the clients only.

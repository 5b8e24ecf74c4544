# An export gave up at a short outage

**Found by** a model-run outside test of the clients.

**Showed.** `export --query` took a restarting gateway for a wrong URL. An export that had run for over a minute tried only once more, 0.1 s after its link was cut.

**Cause.** The client noted that its URL was right only after a whole reply. Its minute of patience began with the first try.

**Fix.** A reply's head proves the URL, and the minute begins at the first failure.

**Tests.** `RetryTest.aGatewayThatDiedInItsFirstReplyIsNoWrongUrl` and `aLongTryIsFollowedByAWholeMinuteOfRepeats` failed before.

# A token's drop succeeded behind a rejecting firewall

**Found** by a model-run outside test of recorded histories. The drop got a 200, and a gateway that was cut off still took the token.

**Cause.** A refused connection counted as proof that the gateway had stopped.

**Fix.** Only a confirmation or the node's removal counts. So a drop beside a stopped gateway now takes effect but gets a 503 that names it. Letting a cut-off gateway refuse all tokens instead would stop writes whenever the coordinators are away.

**Test.** `DroppedTokenTest.aGatewayThatRefusesConnectionsIsNamedUntilItIsRemoved`.

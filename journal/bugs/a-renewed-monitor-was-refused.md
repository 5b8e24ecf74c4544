# A renewed monitor was refused

**Found by** a model-run outside test of the operator's tools.

**Showed.** Scrapes failed while a host had the renewed `monitor.crt` and Prometheus the earlier one, or the reverse.

**Cause.** Hosts trust that certificate itself, and the same key with other dates is another certificate.

**Fix.** It is no longer renewed. Java does not check the dates of a certificate that it trusts directly.

**What failed.** Both certificates in one file. An old host refused that chain, since the earlier one is no authority.

**Test.** `CredentialsCommandTest.aMonitorStaysTrustedPastItsEndAndThroughARenewal`.

# A rejecting firewall left two coordinators without a leader

**Found** by an outside test of the fix that makes pacts sooner. On three hosts, a firewall rejected one host for 8 s, and the leader's host then lost power.

**Cause.** The refusal passed for a dead process, so a pact was made that could not be voided without the leader's host.

**Fix.** A refusal counts only while every disk node answers. A filter on the coordinator's port alone still looks like a dead process, as it does everywhere else.

**Test.** `AbsencesTest.aFirewallThatRefusesAWholeHostIsNoSignOfThat`.

# Listings of procedures killed one leader after another

**Found** by a model-run outside test of tenants' isolation. A read token listed 10,000 procedures on 1,000 connections, and no quorum was left.

**Cause.** Admin requests passed no door. The leader built and encoded every listing at once, and a listing repeated names of any length.

**Fix.** The server takes every admin request through a lane of its own. That alone does not bound the leader's memory, since a request gives up its place after 0.24 s, and a query that is abandoned leaves its listing under way.
So `Router.askForListing` holds one of eight places until the leader has answered, for system tables too. `ProcedureListings` bounds the texts. A wait for a procedure ends when its client leaves.

**Cost.** Of 3,000 listings in bursts of 1,000, 268 were answered and the rest got 503.

**Left.** The bound is each gateway's, so the leader's share grows with the number of gateways.

**Test.** `TenantMemoryTest.theLeaderIsAskedForFewListingsAtOnce`, `CatalogSizeTest.aListingOfProceduresDoesNotRepeatHugeNames`.

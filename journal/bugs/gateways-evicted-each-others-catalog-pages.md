# Gateways evicted each other's pages of the catalog

**Found** by an outside test of a blackout with 24 gateways and 56,000 regions. No gateway passed `/health` within 65 s. It probably also cost 10 s in a blackout of 480 hosts.

**Cause.** A confirmation that needed several pages got an edition of its own, and a coordinator kept eight. A ninth reader evicted another's edition, who started again and evicted the next.

**Fix.** Once eight editions are kept, the next is made after half a second, for all who have asked meanwhile. It starts from the earliest of their indexes, and is made after they asked, so it confirms the catalog for each.

A first design counted each edition's readers and evicted only unread ones. Deputies take a first page and never go on, so they would have held every place for 10 s. More editions alone only move the limit.

**Test.** `CatalogSizeTest.manyGatewaysThatConfirmALargeCatalogAllGetIt`.

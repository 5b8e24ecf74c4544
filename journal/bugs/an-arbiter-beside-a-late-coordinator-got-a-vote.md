# An arbiter beside a late coordinator got a vote

**Found by** an outside test of the arbiter's removal.

**How it showed.** A new cluster's nodes started together, with the arbiter on a coordinator's host. It was made a voter 0.4 s after the first election, for good. The loss of that host then took two of four voters.

**Cause.** Its host was compared with those of the coordinators that had registered so far.

**Fix.** An arbiter is not well placed until all three have.

The choice of a pact's witnesses reads the same list. That is left, since the choice only prefers other hosts, and safety rests on the witnesses' number and their failing apart.

**Test.** `RackRisksTest.anArbiterIsNotWellPlacedUntilEveryCoordinatorsHostIsKnown`.

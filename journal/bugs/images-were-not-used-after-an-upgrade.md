# Images were not used after an upgrade

**Found** by a tester. After the manual's upgrade, which leaves the service running, `cluster images` succeeded. Yet each node started "without an image: there is no image for these options".

**Cause.** An image fits only its own JVM flags, and its name is their hash. The command used 0.7.0's flags, and the supervisor those of 0.6.0.

**Fix.** The command asks the supervisor's release for its flags, by loading its jar, and makes a second set of images where they differ. Both sets are needed, since a blackout starts the supervisor from the new release. That costs a second training, and about 300 MB until the images are next made.

| Not chosen | Why |
|---|---|
| A name without the flags | The supervisor that computes the name is already released, and the tool compares the flags too |
| The command lines of the running nodes | They name the old release before a roll, and lack a start-up cache that was made since |
| A copy of 0.6.0's rules for flags | It would grow with each release |

**Test.** `UpgradedHostTest.imagesServeAnEarlierSupervisorAndTheOneAfterIt`.

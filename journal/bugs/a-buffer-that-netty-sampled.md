# A test failed when Netty sampled its buffer

**Found by** a full test run. `LinkTest.aLoopReusesABufferOnlyOnceItIsReleased` got the right buffer back, inside a wrapper.

**Cause.** Nodes run with Netty's leak detector off, and tests ran with its default, which wraps a random one of each 128 buffers.

**Fix.** Tests run with the nodes' setting. The test is unchanged. With the detector on `paranoid`, it fails every time.

package io.tallow.wire.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The highest committed index of the catalog that a process has heard of (S25). The network sends
 * it with every message, so whatever follows from a commit has a stamp at least as high. It stays 0
 * until the cluster's version has stamps. Any thread may use it.
 */
public final class Stamp {
  private final AtomicLong index = new AtomicLong();

  public long index() {
    return index.get();
  }

  /** Only a coordinator that has applied the index may bring one up. Others pass it on. */
  public void hear(long committed) {
    if (committed > index.get()) {
      index.accumulateAndGet(committed, Math::max);
    }
  }
}

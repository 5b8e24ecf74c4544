package io.tallow.gateway.ingest;

import io.tallow.model.bytes.ByteSink;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The buffers in which one thread builds batches. Growing new ones for each request would allocate
 * three times what the batches finally hold.
 */
final class SpareSinks {
  private static final int FIRST_BYTES = 512;

  /** There are two workers for each core, and together they keep a thirty-second of the heap. */
  private static final long MOST_KEPT_BYTES =
      Math.min(
          2 << 20,
          Runtime.getRuntime().maxMemory() / 64 / Runtime.getRuntime().availableProcessors());

  private static final ThreadLocal<SpareSinks> OWN = ThreadLocal.withInitial(SpareSinks::new);

  private final Deque<ByteSink> spare = new ArrayDeque<>();
  private int keptBytes;

  private SpareSinks() {}

  static SpareSinks ofThisThread() {
    return OWN.get();
  }

  ByteSink take() {
    ByteSink sink = spare.pollFirst();
    if (sink == null) {
      return new ByteSink(FIRST_BYTES);
    }
    keptBytes -= sink.array().length;
    return sink;
  }

  void giveBack(ByteSink sink) {
    if (sink.array().length <= MOST_KEPT_BYTES - keptBytes) {
      sink.clear();
      spare.addFirst(sink);
      keptBytes += sink.array().length;
    }
  }
}

package io.tallow.gateway.results;

import io.tallow.model.bytes.ByteSink;
import io.tallow.sql.api.Page;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes a result a piece at a time, so that its memory does not grow with the result. */
public abstract class ResultEncoder {
  ByteSink out = new ByteSink(2048);
  Page page = new Page(List.of(), 0, false);

  /** The page's first row that is not yet encoded. */
  int row;

  /** Moves on to a page. The one before must be used up. */
  public void start(Page next) {
    page = next;
    row = 0;
  }

  /**
   * Encodes rows until the page is used up, or this many bytes wait to be taken. After the last row
   * it ends the document. It must not be called once that {@link #isComplete}.
   */
  public abstract void fill(int enoughBytes);

  /**
   * Returns work that the last {@link #fill} has put off, in parts that different threads may do at
   * once. They must end before any other call. If nobody does them, a later fill does.
   */
  public List<Runnable> deferredWork() {
    return List.of();
  }

  public final boolean needsPage() {
    return row == page.size() && !page.last();
  }

  public final boolean isComplete() {
    return row == page.size() && page.last() && !isEnding();
  }

  /** Whether the document's end has been begun, and needs another fill. */
  boolean isEnding() {
    return false;
  }

  public final int size() {
    return out.size();
  }

  /** Hands over what was encoded since the last call. */
  public final ByteBuffer take() {
    ByteBuffer taken = ByteBuffer.wrap(out.array(), 0, out.size());
    out = new ByteSink(0);
    return taken;
  }

  final void put(byte[] bytes) {
    out.put(bytes, 0, bytes.length);
  }
}

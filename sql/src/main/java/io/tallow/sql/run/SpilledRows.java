package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.SpillFile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Rows in a spill file, in blocks that are read back one at a time, in order and once. */
final class SpilledRows implements Pages {
  private record Block(long position, int bytes, int rows) {}

  private final Execution execution;
  private final SpillFile file;
  private final List<ValueType> types;
  private final long blockValues;
  private final Deque<Block> blocks = new ArrayDeque<>();
  private long largestBlock;

  SpilledRows(Execution execution, SpillFile file, List<ValueType> types, long blockValues) {
    this.execution = execution;
    this.file = file;
    this.types = types;
    this.blockValues = blockValues;
  }

  /** The page must count as held until this completes. */
  CompletableFuture<?> add(Page page) {
    if (page.size() == 0) {
      return completedFuture(page);
    }
    int rows = Math.clamp(blockValues * page.size() / HeldRows.valuesIn(page), 1, page.size());
    Pages all = () -> completedFuture(page.range(0, page.size(), true));
    return Draining.forEach(Slices.ofRows(all, rows), this::write);
  }

  private CompletableFuture<?> write(Page block) {
    long values = HeldRows.valuesIn(block);
    largestBlock = Math.max(largestBlock, values);
    return execution
        .work(values, () -> PageBytes.encode(block))
        .thenCompose(bytes -> {
          int length = bytes.remaining();
          return file.append(bytes)
              .thenAccept(at -> blocks.add(new Block(at, length, block.size())));
        });
  }

  /** The most values that one of its pages has. */
  long largestBlock() {
    return largestBlock;
  }

  @Override
  public CompletableFuture<Page> next() {
    Block block = blocks.poll();
    if (block == null) {
      return completedFuture(HeldRows.none(types));
    }
    return file.read(block.position, block.bytes)
        .thenCompose(bytes ->
            execution.work(
                block.bytes / Long.BYTES, () -> PageBytes.decode(bytes, types, block.rows)))
        .thenApply(page -> page.range(0, page.size(), blocks.isEmpty()));
  }
}

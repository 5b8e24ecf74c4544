package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.ValueType;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.SpillFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Rows in a spill file, in blocks that are read back one at a time, in order and once. */
final class SpilledRows implements Pages {
  /**
   * Each write passes between three threads, which on a busy host takes longer than the copying.
   */
  private static final int BLOCKS_IN_A_WRITE = 16;

  private record Block(long position, int bytes, int rows) {}

  /** Runs work on so many values where it holds up no other client. */
  interface Worker {
    <T> CompletableFuture<T> work(long values, Supplier<T> task);
  }

  private final Worker worker;
  private final SpillFile file;
  private final List<ValueType> types;
  private final long blockValues;
  private final Deque<Block> blocks = new ArrayDeque<>();
  private long largestBlock;

  SpilledRows(Worker worker, SpillFile file, List<ValueType> types, long blockValues) {
    this.worker = worker;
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
    int rowsInWrite = Math.clamp((long) rows * BLOCKS_IN_A_WRITE, 1, page.size());
    return Draining.forEach(Slices.ofRows(all, rowsInWrite), some -> write(some, rows));
  }

  private CompletableFuture<?> write(Page page, int rowsInBlock) {
    List<Block> made = new ArrayList<>();
    return worker
        .work(HeldRows.valuesIn(page), () -> encode(page, rowsInBlock, made))
        .thenCompose(file::append)
        .thenAccept(start ->
            made.forEach(
                each -> blocks.add(new Block(start + each.position, each.bytes, each.rows))));
  }

  private ByteBuffer encode(Page page, int rowsInBlock, List<Block> made) {
    List<ByteBuffer> encoded = new ArrayList<>();
    long length = 0;
    for (int from = 0; from < page.size(); from += rowsInBlock) {
      Page block = page.range(from, Math.min(page.size(), from + rowsInBlock), false);
      largestBlock = Math.max(largestBlock, HeldRows.valuesIn(block));
      encoded.add(PageBytes.encode(block));
      made.add(new Block(length, encoded.getLast().remaining(), block.size()));
      length += made.getLast().bytes;
    }
    Scratch.charge(length);
    ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(length));
    encoded.forEach(all::put);
    return all.flip();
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
            worker.work(block.bytes / Long.BYTES, () -> PageBytes.decode(bytes, types, block.rows)))
        .thenApply(page -> page.range(0, page.size(), blocks.isEmpty()));
  }
}

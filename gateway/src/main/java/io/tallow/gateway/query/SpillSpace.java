package io.tallow.gateway.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.sql.api.SpillFile;
import io.tallow.wire.Done;
import io.tallow.wire.Metric;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder in which a gateway's statements keep the rows that do not fit in memory. Tenants share
 * its bytes as they share memory. Nothing in it is synced, and the files of an earlier process are
 * deleted at the start. Use it on the loop.
 */
public final class SpillSpace {
  private static final Logger LOG = LoggerFactory.getLogger(SpillSpace.class);
  private static final String FOLDER = "spill";
  private static final long CAPACITY = 32L << 30;

  /** A disk node may share the disk, so the files take at most a quarter of what would be free. */
  private static final int FREE_FOR_EACH_BYTE = 3;

  private final Loop loop;
  private final Volume volume;
  private final MemoryBudget budget =
      new MemoryBudget("a gateway's disk for queries", CAPACITY, ErrorCode.LIMIT_EXCEEDED);

  private long files;

  public SpillSpace(Loop loop, Volume volume) {
    this.loop = loop;
    this.volume = volume;
    delete(FOLDER, null);
  }

  public Metric metric() {
    return Metric.of(
        "tallow_gateway_spilled_bytes",
        "Rows that statements keep on disk",
        (double) budget.held());
  }

  SpillFile open(RunningStatement statement) {
    return new File(statement, FOLDER + "/" + files++);
  }

  private Done delete(String path, Volume.@Nullable File open) {
    try (var _ = open) {
      volume.delete(path);
    } catch (IOException failure) {
      LOG.warn("{} could not be deleted: {}", path, failure.toString());
    }
    return Done.DONE;
  }

  private final class File implements SpillFile {
    private final RunningStatement statement;
    private final String path;
    private final Reservation bytes;
    private Volume.@Nullable File file;

    /**
     * Completes with all calls to the disk so far. They may still run after their statement was
     * stopped.
     */
    private CompletableFuture<?> latest = completedFuture(Done.DONE);

    private boolean closed;

    File(RunningStatement statement, String path) {
      this.statement = statement;
      this.path = path;
      this.bytes = budget.open(statement.job().tenant());
    }

    @Override
    public CompletableFuture<Long> append(ByteBuffer more) {
      long position = bytes.held();
      bytes.charge(more.remaining());
      long leastFree = FREE_FOR_EACH_BYTE * budget.held();
      return call(() -> {
        if (volume.freeBytes() < leastFree) {
          throw new TallowException(
              ErrorCode.LIMIT_EXCEEDED,
              "the query's rows fit neither in a gateway's memory nor in a quarter of its free disk");
        }
        file = file == null ? volume.create(path) : file;
        file.write(position, more);
        return position;
      });
    }

    @Override
    public CompletableFuture<ByteBuffer> read(long position, int length) {
      return call(() -> {
        ByteBuffer found = ByteBuffer.allocate(length);
        requireNonNull(file).read(position, found);
        return found.flip();
      });
    }

    private <T> CompletableFuture<T> call(Callable<T> work) {
      CompletableFuture<T> done =
          loop.offloadAt(
              FOLDER,
              () -> {
                try {
                  return work.call();
                } catch (IOException failure) {
                  LOG.warn("{} cannot be used: {}", path, failure.toString());
                  throw new TallowException(
                      ErrorCode.UNAVAILABLE,
                      "the gateway could not keep the query's rows on its disk");
                }
              });
      latest = latest.isDone() ? done : CompletableFuture.allOf(latest, done);
      return statement.afterOwnWork(done);
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        statement.forget(this);
        bytes.stop(MemoryBudget.ended());
        latest.whenComplete((_, _) ->
            loop.offloadAt(FOLDER, () -> delete(path, file)).whenComplete((_, _) -> bytes.close()));
      }
    }
  }
}

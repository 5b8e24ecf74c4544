package io.tallow.coordinator.procedures;

import io.tallow.procedure.Ledger;
import io.tallow.procedure.Procedure;
import io.tallow.wire.DiskRequest.Pin;
import io.tallow.wire.Done;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * The checkpoints that backups are copying, and their pins on the disk nodes. They last for one
 * term: the next leader takes its own.
 */
final class CheckpointCopies {
  private static final Duration RENEWAL = Pin.LASTS.dividedBy(10);
  private static final Duration CALL_LIMIT = Duration.ofMillis(500);

  private final Context context;
  private final Ledger<Task> ledger;
  private final Map<String, CheckpointCopy> copies = new LinkedHashMap<>();

  private boolean isRenewing;

  CheckpointCopies(Context context, Ledger<Task> ledger) {
    this.context = context;
    this.ledger = ledger;
  }

  CheckpointCopy of(Backup.Job job) {
    return copies.computeIfAbsent(job.id(), _ -> new CheckpointCopy(context, ledger, job));
  }

  /** For a checkpoint that is about to be taken. A disk node that is away pins nothing. */
  CompletableFuture<Done> pin(Environment io) {

    if (!isRenewing) {
      isRenewing = true;
      io.loop().schedule(RENEWAL, this::renew);
    }
    return tellDisks(io);
  }

  private void renew() {
    Set<String> copying = new HashSet<>();
    for (Procedure<Task> procedure : ledger.unfinished()) {
      if (procedure.step() instanceof CheckpointCopy.Copy step) {
        copying.add(step.job().id());
      }
    }
    copies.keySet().retainAll(copying);
    var _ = tellDisks(context.environment());
    isRenewing = !copies.isEmpty();
    if (isRenewing) {
      context.environment().loop().schedule(RENEWAL, this::renew);
    }
  }

  private long lowest(ToLongFunction<CheckpointCopy> stamp) {
    return copies.values().stream().mapToLong(stamp).min().orElse(Pin.NOTHING);
  }

  private CompletableFuture<Done> tellDisks(Environment io) {
    Pin pin =
        new Pin(
            Pin.Holder.BACKUPS,
            lowest(CheckpointCopy::logsPinnedFrom),
            lowest(CheckpointCopy::objectsPinnedFrom));
    return Parallel.each(
        io.loop(),
        context.state().nodes(Role.DISK).stream()
            .filter(disk -> context.liveness().isUp(disk.name()))
            .toList()
            .iterator(),
        disk ->
            io.network()
                .call(disk.identity().address(), pin, CALL_LIMIT)
                .exceptionally(_ -> Done.DONE));
  }
}

package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.disk.backup.BackupFolder;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Address;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** How backups and restores wait for a folder that is slow or away. It lasts for one term. */
final class FolderCalls {
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds what a deposed leader goes on asking. After that the step runs again. */
  private static final int MOST_ASKS = 120;

  private final Context context;
  private final FolderPatience patience;

  FolderCalls(Context context) {
    this.context = context;
    patience = new FolderPatience(() -> context.environment().loop().nanoTime());
  }

  /** Works on the folder, however long it is away. */
  <R> Outcome<Task, Change> call(
      String folder,
      Function<BackupIndex, CompletableFuture<R>> work,
      Function<R, Outcome<Task, Change>> then) {
    return context.call("folder " + folder, io -> work.apply(new BackupIndex(io, folder)), then);
  }

  <R> CompletableFuture<R> forAWhile(String folder, CompletableFuture<R> work) {
    return patience.limit(folder, work);
  }

  /** A share that hangs never fails. The work goes on, so it must be harmless at any later time. */
  <R> CompletableFuture<R> leavingItIfSlow(BackupFolder folder, CompletableFuture<R> work) {
    return within(FolderPatience.LIMIT, folder, "it is slow, or hangs", work);
  }

  static <R> CompletableFuture<R> within(
      Duration limit, BackupFolder folder, String otherwise, CompletableFuture<R> work) {
    return within(limit, folder.loop(), () -> folder.unusable(otherwise), work);
  }

  static <R> CompletableFuture<R> within(
      Duration limit, Loop loop, Supplier<Throwable> otherwise, CompletableFuture<R> work) {
    CompletableFuture<R> waited = work.copy();
    Loop.Timer timer = loop.schedule(limit, () -> waited.completeExceptionally(otherwise.get()));
    return waited.whenComplete((_, _) -> timer.cancel());
  }

  /**
   * Has a storage node copy something. It is asked again after each time-out, and joins the copy
   * that it has begun, so that the calls beside this one keep their replies.
   */
  <R> Function<Environment, CompletableFuture<R>> copy(long lease, StorageRequest<R> request) {
    Address worker = context.state().addressOf(lease);
    return io -> ask(io, lease, worker, request, 1);
  }

  private <R> CompletableFuture<R> ask(
      Environment io, long lease, Address worker, StorageRequest<R> request, int asks) {
    long began = io.loop().nanoTime();
    return io.network()
        .call(worker, request, COPY_TIMEOUT)
        .exceptionallyCompose(failure -> {
          boolean timedOut = io.loop().nanoTime() - began >= COPY_TIMEOUT.toNanos();
          return timedOut && asks < MOST_ASKS && context.state().leases().findLive(lease) != null
              ? ask(io, lease, worker, request, asks + 1)
              : CompletableFuture.failedFuture(failure);
        });
  }
}

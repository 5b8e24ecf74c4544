package io.tallow.gateway.routing;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Backoff;
import io.tallow.model.TallowException;
import io.tallow.wire.CallFailure;
import io.tallow.wire.Caller;
import io.tallow.wire.Done;
import io.tallow.wire.StorageRequest.Batch;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.StorageRequest.Write;
import io.tallow.wire.StorageRequest.Written;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delivers row batches. One whose fate is unknown is never sent again, since it may be stored and
 * corrected already. The write then fails, but only once none of its tries can still land (S9).
 */
final class WriteDelivery extends Delivery<Delivered> {
  /** An owner that has handed a region over usually still answers, which ends all doubt. */
  private static final Duration LAST_WORD = Duration.ofMillis(250);

  /**
   * What a try may take to reach its owner, beyond two recent round trips. A later one is refused,
   * and sent again only if its client is still there.
   */
  private static final Duration LEAST_TRANSIT = Duration.ofMillis(100);

  /** A region is mostly busy until its flush ends. */
  private static final Backoff WHEN_BUSY =
      Backoff.doubling(Duration.ofMillis(50), Duration.ofSeconds(1));

  private final List<RegionBatch> batches;
  private final List<Target> stored = new ArrayList<>();
  private final List<RegionBatch> refused = new ArrayList<>();
  private final BitSet awaitingLastWord = new BitSet(0);
  private @Nullable TallowException doubt;
  private long longestTry;

  WriteDelivery(Links links, Job job, List<RegionBatch> batches, Deadline deadline) {
    super(links, job, partsOf(batches), deadline);

    this.batches = batches;
  }

  private static List<Part> partsOf(List<RegionBatch> batches) {
    List<Part> parts = new ArrayList<>(batches.size());
    for (RegionBatch batch : batches) {
      parts.add(new Part(parts.size(), batch.regionId(), batch.tableId(), batch.version()));
    }
    return parts;
  }

  /** A try that outlived its client could undo that client's next write (S9). */
  @Override
  void start() {
    CompletableFuture<Done> wanted = job.failOnStop(new CompletableFuture<>());
    wanted.whenComplete((_, failure) -> {
      if (failure != null && job.isClosed()) {
        result.completeExceptionally(failure);
      }
    });
    result.whenComplete((_, _) -> wanted.complete(Done.DONE));
    super.start();
  }

  @Override
  void send(Call call) {
    List<Batch> content = new ArrayList<>(call.parts.size());
    long bytes = 0;
    for (Part part : call.parts) {
      RegionBatch batch = batches.get(part.position);
      content.add(new Batch(part.target, batch.rows(), batch.use()));
      bytes += content.getLast().rows().length;
    }
    CompletableFuture<Written> reply =
        links
            .credit()
            .call(
                call.node,
                job,
                Kind.ofWrite(job),
                bytes,
                deadline,
                () -> askIfWanted(call, content));
    call.reply = reply;
    reply.whenComplete((written, failure) -> answered(call, written, failure));
  }

  /** The hang-up of a client may be unread, above all when this gateway has just stalled. */
  private CompletableFuture<Written> askIfWanted(Call call, List<Batch> content) {
    CompletableFuture<Written> reply = new CompletableFuture<>();
    long wantedAt = deadline.loop().nanoTime();
    deadline
        .loop()
        .afterPoll(() -> {
          if (job.isClosed()) {
            reply.cancel(false);
          } else if (!reply.isDone()) {
            ask(call, content, wantedAt, reply);
          }
        });
    return reply;
  }

  private void ask(
      Call call, List<Batch> content, long wantedAt, CompletableFuture<Written> reply) {
    call.sent = true;
    OwnerClocks clocks = links.clocks();
    int millis = (int) deadline.remaining().toMillis();
    long transit = LEAST_TRANSIT.toNanos() + 2 * Math.max(longestTry, clocks.roundTrip(call.node));
    Write write =
        new Write(
            content,
            new Caller(job.tenant(), job.id(), millis, millis),
            clocks.translate(call.node, deadline.nanoTime()),
            clocks.translate(call.node, wantedAt + transit),
            call.node.bootId());
    var sent = links.network().call(call.node.address(), write, deadline.remaining());
    Network.passCancel(reply, sent);
    sent.whenComplete((written, failure) -> {
      if (written != null && written.clock() != null) {
        long now = deadline.loop().nanoTime();
        longestTry = Math.max(longestTry, now - wantedAt);
        clocks.heard(call.node, written.clock(), now, now - wantedAt);
      }
      var _ = failure == null ? reply.complete(written) : reply.completeExceptionally(failure);
    });
  }

  private void answered(Call call, @Nullable Written written, @Nullable Throwable failure) {
    Throwable cause = failure == null ? null : TallowException.unwrap(failure);
    if (cause instanceof TallowException error && !error.code().isTemporary()) {
      result.completeExceptionally(error);
      return;
    }
    boolean undelivered = cause instanceof CallFailure lost && !lost.mayBeDelivered();
    Outcome withoutReply =
        !call.sent ? Outcome.BUSY : undelivered ? Outcome.NOT_SERVING : Outcome.UNKNOWN;
    for (int i = 0; i < call.parts.size(); i++) {
      Part part = call.parts.get(i);
      if (call.equals(part.call) && !part.settled) {
        take(part, written == null ? withoutReply : written.outcomes().get(i));
      }
    }
    finishIfSettled();
  }

  private void take(Part part, Outcome outcome) {
    switch (outcome) {
      case DONE -> {
        stored.add(part.target);
        settle(part);
      }
      case STALE_SCHEMA -> settleAsStale(part);
      case NOT_SERVING -> retry(part, "its owner is not serving it");
      case BUSY -> {
        backOff(WHEN_BUSY.after(++part.busyAnswers));
        retry(part, "its owner is overloaded, or waits for a coordinator");
      }
      case UNKNOWN -> {} // It stays bound to this call, which may land until the epoch rises.
    }
  }

  @Override
  void settleAsStale(Part part) {
    refused.add(batches.get(part.position));
    super.settleAsStale(part);
  }

  @Override
  void abandon(Call call, Part moved) {
    if (!call.sent) {
      cancel(call);
    } else if (requireNonNull(call.reply).isDone()
        || links.network().isSilent(call.node.address())) {
      settleInDoubt(call, moved);
    } else if (!awaitingLastWord.get(moved.position)) {
      awaitingLastWord.set(moved.position);
      deadline.loop().schedule(LAST_WORD, () -> endLastWord(call, moved));
    }
  }

  private void endLastWord(Call call, Part moved) {
    awaitingLastWord.clear(moved.position);
    if (call.equals(moved.call) && !moved.settled) {
      settleInDoubt(call, moved);
    }
    advance();
  }

  private void settleInDoubt(Call call, Part part) {
    settle(part);
    job.waitedForOwner();
    doubt = unavailable(part, "it has left " + call.node.name() + ", which had not answered");
    // Frees the call's credit, unless it carries other regions' batches too.
    if (call.parts.stream().allMatch(other -> other.settled)) {
      cancel(call);
    }
  }

  @Override
  void finish() {
    var _ =
        doubt == null
            ? result.complete(new Delivered(stored, refused))
            : result.completeExceptionally(doubt);
  }
}

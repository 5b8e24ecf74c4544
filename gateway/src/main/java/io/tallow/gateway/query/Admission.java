package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.HeavyQueries;
import io.tallow.gateway.routing.Planning;
import io.tallow.wire.Done;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window.Kind;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One statement's way through the door. It enters as a small query, before it is parsed, and
 * changes lanes if it turns out to be wide. A heavy one may first have to wait for its turn. Its
 * later pages are not held back.
 */
final class Admission {

  private final Door door;
  private final Job job;
  private final String text;
  private Door.@Nullable Pass pass;
  private Planning.@Nullable Ticket awaitingTurn;
  private HeavyQueries.@Nullable Query query;

  private @Nullable CompletableFuture<?> widened;
  private boolean entered;

  private boolean ended;

  Admission(Door door, Job job, String text) {
    this.text = text;
    this.door = door;
    this.job = job;
  }

  CompletableFuture<?> enter() {
    if (entered) {
      return completedFuture(Done.DONE);
    }
    entered = true;
    Kind kind = door.planning().kindOf(text);
    return admit(kind)
        .thenCompose(_ -> door.planning().enter(job, kind))
        .thenAccept(ticket -> {
          awaitingTurn = ticket;
          if (ended) {
            hasItsTurn();
          }
        });
  }

  /** The loop is about to plan it, so another may queue up. */
  void hasItsTurn() {
    if (awaitingTurn != null) {
      awaitingTurn.end();
    }
  }

  void spansManyRegions() {
    door.planning().noteSpread(text);
  }

  /** Returns what the scan must wait for, or null if it may go at once. */
  @Nullable CompletableFuture<?> scan(boolean isWide) {
    if (!entered || ended) {
      return null;
    }
    query = query == null ? door.heavyQueries().begin(job, text) : query;
    CompletableFuture<?> paced = query.beforeScan(isWide);
    if (widened == null && (isWide || paced != null)) {
      leave();
    }
    if (!isWide) {
      return paced;
    }
    if (widened == null) {
      widened =
          paced == null ? admit(Kind.WIDE_QUERY) : paced.thenCompose(_ -> admit(Kind.WIDE_QUERY));
      return widened;
    }
    return paced == null ? widened : CompletableFuture.allOf(paced, widened);
  }

  /** The statement has its first page, or has failed. */
  void end(boolean isAnswered) {
    if (query != null && !ended) {
      query.end(isAnswered);
    }
    ended = true;
    hasItsTurn();
    job.answered();
    if (pass != null && query != null && !job.isStopped()) {
      pass.finish();
    }
    leave();
  }

  /** The statement goes on to wait for something that says nothing about the load. */
  void leave() {
    if (pass != null) {
      pass.leave();
    }
  }

  private CompletableFuture<?> admit(Kind kind) {
    return door.admit(job, kind)
        .thenAccept(admitted -> {
          pass = admitted;
          if (ended) {
            leave();
          }
        });
  }
}

package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.replica.CatalogHistory;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers gateways' long polls for changes to the catalog and the routes. */
final class CatalogFeed {
  /** Rounds are spaced by this much for each gateway, which bounds the replies per second. */
  private static final Duration PACE = Duration.ofNanos(100_000);

  private static final int LONGEST_WAIT_MILLIS = 60_000;

  private record Poll(
      long ticket, long since, CompletableFuture<CatalogDelta> reply, Loop.Timer expiry) {}

  private final Workspace workspace;
  private final Term term;
  private final CatalogHistory history;
  private final Map<Long, Poll> polls = new LinkedHashMap<>();
  private long tickets;
  private long nextRound;
  private long announced;
  private boolean roundIsDue;

  CatalogFeed(Workspace workspace) {
    this.workspace = workspace;
    term = workspace.term();
    history = workspace.committed().history();
    nextRound = term.nanoTime();
  }

  CompletableFuture<CatalogDelta> fetch(CoordinatorRequest.FetchCatalog request) {
    long since = request.sinceIndex();
    if (request.linearizable()) {
      return workspace.answer(() -> history.since(since));
    }
    CompletableFuture<CatalogDelta> reply = workspace.promise();
    long ticket = tickets++;
    Loop.Timer expiry =
        term.schedule(
            Duration.ofMillis(Math.clamp(request.waitMillis(), 0, LONGEST_WAIT_MILLIS)),
            () -> {
              polls.remove(ticket);
              reply.complete(history.since(since));
            });
    Poll poll = new Poll(ticket, since, reply, expiry);
    polls.put(ticket, poll);
    if (hasNews(poll)) {
      requestRound();
    }
    return reply;
  }

  void applied() {
    if (history.latest() > announced) {
      announced = history.latest();
      requestRound();
    }
  }

  private boolean hasNews(Poll poll) {
    return poll.since() == 0 || poll.since() < history.latest();
  }

  private void requestRound() {
    if (!roundIsDue) {
      roundIsDue = true;
      workspace.schedule(Duration.ofNanos(Math.max(0, nextRound - term.nanoTime())), this::round);
    }
  }

  private void round() {
    roundIsDue = false;
    Map<Long, CatalogDelta> deltas = new HashMap<>();
    List<Poll> due = polls.values().stream().filter(this::hasNews).toList();
    nextRound = term.nanoTime() + PACE.toNanos() * due.size();
    for (Poll poll : due) {
      polls.remove(poll.ticket());
      poll.expiry().cancel();
      poll.reply().complete(deltas.computeIfAbsent(poll.since(), history::since));
    }
  }
}

package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.replica.CatalogHistory;
import io.tallow.coordinator.replica.CatalogPages;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.Change;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers gateways' long polls, in rounds. All who were equally far behind get the same reply,
 * which is encoded once. A new owner is announced at once, since clients are waiting for it. Other
 * news can wait, since a gateway that needs it asks (S5), and waits longer the more gateways there
 * are.
 */
final class CatalogFeed {
  private static final long URGENT_NANOS_PER_POLL = 20_000;
  private static final long NANOS_PER_POLL = 1_000_000;
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(300);
  private static final int LONGEST_WAIT_MILLIS = 60_000;

  private record Poll(
      long ticket,
      FetchCatalog request,
      CompletableFuture<CompletableFuture<CatalogDelta>> reply,
      Loop.Timer expiry) {}

  private final Workspace workspace;
  private final Term term;
  private final CatalogHistory history;
  private final Map<Long, Poll> polls = new LinkedHashMap<>();
  private final CatalogPages pages;
  private final CatalogReferrals referrals;
  private Loop.@Nullable Timer nextRound;
  private long nextRoundAt;
  private long lastRoundAt;
  private int lastRoundSize;
  private long tickets;
  private long announced;

  /** The index of the latest change of owner. A new leader assumes that there has just been one. */
  private long urgentIndex;

  CatalogFeed(Workspace workspace) {
    this.workspace = workspace;
    term = workspace.term();
    history = workspace.committed().history();
    pages = new CatalogPages(term.environment().loop(), history);
    referrals = new CatalogReferrals(workspace);
    lastRoundAt = term.nanoTime();
    urgentIndex = history.latest();
  }

  CompletableFuture<CatalogDelta> fetch(FetchCatalog request) {
    CompletableFuture<CatalogDelta> page = pages.laterPage(request);
    if (page != null) {
      return page;
    }
    long since = request.sinceIndex();
    if (request.linearizable()) {
      return workspace.answer(() -> pages.firstPage(request)).thenCompose(first -> first);
    }
    CatalogDelta referral = request.mayRefer() && !history.reaches(since) ? referrals.next() : null;
    if (referral != null) {
      return CompletableFuture.completedFuture(referral);
    }
    if (request.waitMillis() <= 0 || since == 0) {
      return pages.firstPage(request);
    }
    CompletableFuture<CompletableFuture<CatalogDelta>> reply = workspace.promise();
    long ticket = tickets++;
    Loop.Timer expiry =
        term.schedule(
            Duration.ofMillis(Math.min(request.waitMillis(), LONGEST_WAIT_MILLIS)),
            () -> {
              polls.remove(ticket);
              reply.complete(pages.firstPage(request));
            });
    polls.put(ticket, new Poll(ticket, request, reply, expiry));
    if (since < history.latest()) {
      requestRound(since < urgentIndex);
    }
    return reply.thenCompose(first -> first);
  }

  void applied(Entry entry) {
    if (history.latest() > announced) {
      announced = history.latest();
      boolean urgent = entry.changes().stream().anyMatch(CatalogFeed::changesOwner);
      if (urgent) {
        urgentIndex = announced;
      }
      requestRound(urgent);
    }
  }

  private static boolean changesOwner(Change change) {
    return change instanceof Change.RegionAssigned || change instanceof Change.RegionFilled;
  }

  private void requestRound(boolean urgent) {
    long pause = urgent ? lastRoundSize * URGENT_NANOS_PER_POLL : audience() * NANOS_PER_POLL;
    long due = lastRoundAt + Math.min(pause, LONGEST_PAUSE.toNanos());
    if (nextRound != null) {
      if (nextRoundAt <= due) {
        return;
      }
      nextRound.cancel();
    }
    nextRoundAt = due;
    nextRound = term.schedule(Duration.ofNanos(Math.max(0, due - term.nanoTime())), this::round);
  }

  /** A deputy's poll stands for many gateways. */
  private int audience() {
    return Math.max(lastRoundSize, workspace.committed().cluster().nodes(Role.GATEWAY).size());
  }

  private void round() {
    nextRound = null;
    lastRoundAt = term.nanoTime();
    lastRoundSize = polls.size();
    Map<FetchCatalog, List<Poll>> behind =
        polls.values().stream()
            .filter(poll -> poll.request().sinceIndex() < history.latest())
            .collect(Collectors.groupingBy(Poll::request, LinkedHashMap::new, Collectors.toList()));
    behind.forEach((request, alike) -> {
      CompletableFuture<CatalogDelta> delta = pages.firstPage(request);
      for (Poll poll : alike) {
        polls.remove(poll.ticket());
        poll.expiry().cancel();
        poll.reply().complete(delta);
      }
    });
  }
}

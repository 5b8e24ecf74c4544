package io.tallow.gateway.routing;

import static java.util.Objects.requireNonNull;

import io.tallow.gateway.catalog.TableView;
import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.TallowException;
import io.tallow.wire.CallFailure;
import io.tallow.wire.Caller;
import io.tallow.wire.ChangeId;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest.Batch;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.StorageRequest.TryMark;
import io.tallow.wire.StorageRequest.Write;
import io.tallow.wire.StorageRequest.Written;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Chain;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Steps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes row batches to the owners of their regions, with one call for each node, until every batch
 * is stored or finally refused.
 *
 * <p>A batch that gets no answer is sent again under the same id, to the same owner or to the next
 * one, or to the children of a split, and each region takes it once (S9). That is impossible after
 * the table was dropped or truncated. The write then fails, but only when none of its tries can
 * still land.
 *
 * <p>A subclass makes the batches and the reply, so that one object holds all of a write's state.
 */
public abstract class WriteDelivery<R> extends Steps<R> {
  /** An owner that has handed a region over usually still answers, which ends all doubt. */
  private static final Duration LAST_WORD = Duration.ofMillis(250);

  /**
   * What a try may take to reach its owner, beyond two recent round trips. A later one is refused,
   * and sent again only if its client is still there.
   */
  private static final long LEAST_TRANSIT_NANOS = Duration.ofMillis(100).toNanos();

  private static final Backoff WHEN_REFUSED =
      Backoff.doubling(Duration.ofMillis(2), Duration.ofMillis(64));

  /** A region is mostly busy until its flush ends. */
  private static final Backoff WHEN_BUSY =
      Backoff.doubling(Duration.ofMillis(50), Duration.ofSeconds(1));

  /** One batch, and what has become of its tries. */
  private final class Part {
    final RegionBatch batch;
    final ChangeId id;

    /** The call that may still settle it. A reply to any other call is ignored. */
    @Nullable Call call;

    /** The first and the latest of its tries that may have been stored. */
    @Nullable TryMark firstUnanswered;

    @Nullable TryMark lastUnanswered;
    long epoch;
    int busyAnswers;
    boolean settled;
    boolean awaitsLastWord;

    Part(RegionBatch batch, ChangeId id) {
      this.batch = batch;
      this.id = id;
    }

    boolean isFirstResendInEpoch() {
      return firstUnanswered != null && (lastUnanswered == null || lastUnanswered.epoch() < epoch);
    }

    Target target() {
      return new Target(batch.regionId(), epoch, batch.tableId(), batch.version());
    }
  }

  protected final Loop loop;
  protected final Job job;
  protected final Deadline deadline;

  /** The regions that have made a batch durable, each with the epoch that did so. */
  protected final List<Target> stored = new ArrayList<>();

  private final WriteDeliveries all;
  private final Links links;

  /** Those of the current round. It is empty between rounds. */
  private final List<Part> parts = new ArrayList<>();

  private List<RegionBatch> laterRounds = List.of();
  private List<RegionBatch> refused = List.of();
  private final Runnable onStop = this::dropIfClientHasGone;
  private int unsettled;
  private int pauses;
  private boolean pausing;

  /** Whether the pause is for an overloaded node, which a change to the catalog does not end. */
  private boolean resting;

  private long longestTry;
  private String obstacle = "there was no time left to ask its owner";
  private String waitingFor = "";
  private Chain.@Nullable Link<?> listening;
  private Loop.@Nullable Timer expiry;
  private @Nullable TallowException doubt;

  protected WriteDelivery(Router router, Job job, Deadline deadline) {
    all = router.writes();
    links = all.links();
    loop = router.loop();
    this.job = job;
    this.deadline = deadline;
  }

  /** Every batch is stored. */
  protected abstract void delivered();

  /**
   * A round has ended without these batches, since their table has changed or their region has gone
   * (S5). None of them can still be stored, and later rounds wait for {@link #resume}.
   */
  protected abstract void refused(List<RegionBatch> batches);

  /** A region has refused a batch, because it takes no row from before a time (S22). */
  protected void closedBefore(long time, RegionBatch batch) {}

  /**
   * Stores batches. The write fails with UNAVAILABLE at the deadline, when any may yet be stored.
   */
  protected final void deliver(List<RegionBatch> batches) {
    if (listening == null) {
      listening = all.add(this);
      job.whenStopped(onStop);
    }
    laterRounds = new ArrayList<>(0);
    beginRound(Rounds.first(batches, laterRounds, links.mirror()));
  }

  /** Sends the rest of a refused round, and then the later rounds without the given tables. */
  protected final void resume(List<RegionBatch> remainder, Set<Long> withdrawnTables) {
    laterRounds.removeIf(batch -> withdrawnTables.contains(batch.tableId()));
    beginRound(remainder);
  }

  protected final boolean mayHaveSent() {
    return listening != null;
  }

  private void beginRound(List<RegionBatch> batches) {
    refused = new ArrayList<>(0);
    for (RegionBatch batch : batches) {
      parts.add(new Part(batch, all.nextId()));
    }
    unsettled = parts.size();
    advance();
    if (batches.isEmpty() && !hasEnded()) {
      endRound();
    }
  }

  private void endRound() {
    parts.clear();
    if (doubt != null) {
      fail(doubt);
    } else if (!refused.isEmpty()) {
      refused(refused);
    } else if (!laterRounds.isEmpty()) {
      deliver(laterRounds);
    } else {
      delivered();
    }
  }

  /** A try that outlived its client could undo that client's next write (S9). */
  private void dropIfClientHasGone() {
    if (job.isClosed()) {
      fail(requireNonNull(job.reason()));
    }
  }

  /** Runs after a pause, and on each change to the catalog. */
  final void reconsider() {
    run(this::advance);
  }

  /** Does whatever the current routes allow. */
  private void advance() {
    if (hasEnded()) {
      return;
    }
    if (unsettled > 0 && deadline.hasPassed()) {
      giveUp();
      return;
    }
    for (Part part : parts) {
      if (part.call != null && hasMoved(part)) {
        leave(part.call, part);
      }
    }
    List<Call> calls = new ArrayList<>(1);
    // A split adds parts meanwhile.
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      if (!part.settled && part.call == null && (!resting || hasMoved(part))) {
        assign(part, calls);
      }
    }
    for (Call call : calls) {
      call.awaitCredit();
    }
    finishIfSettled();
  }

  private boolean hasMoved(Part part) {
    Route route = links.mirror().route(part.batch.regionId());
    return route == null || route.epoch() > part.epoch;
  }

  /** Stops waiting for a call, because the part's region has gone or has a higher epoch. */
  private void leave(Call call, Part part) {
    if (call.reply == null) {
      call.withdraw();
    } else if (canBeResent(part) || links.network().isSilent(call.node.address())) {
      call.stopAwaiting(part);
    } else if (!part.awaitsLastWord) {
      part.awaitsLastWord = true;
      loop.schedule(
          LAST_WORD,
          () -> {
            part.awaitsLastWord = false;
            call.stopAwaiting(part);
            reconsider();
          });
    }
  }

  private boolean canBeResent(Part part) {
    return links.mirror().route(part.batch.regionId()) != null || tableAfterSplit(part) != null;
  }

  /** Only a split replaces a table's regions without a change that writes must see. */
  private @Nullable TableView tableAfterSplit(Part part) {
    RegionBatch batch = part.batch;
    TableView table = links.mirror().table(batch.tableId());
    boolean isSplit =
        table != null
            && table.schema().holds(batch.version(), Reliance.WRITE, null)
            && !table.routes().isEmpty()
            && table.routes().stream().noneMatch(route -> route.regionId() == batch.regionId());
    return isSplit ? table : null;
  }

  /** The children know the ids of their parent's batches, and their epochs follow its epoch. */
  private void handToChildren(Part parent, TableView table) {
    for (RegionBatch batch : parent.batch.dealTo(table)) {
      Part child = new Part(batch, parent.id);
      child.firstUnanswered = parent.firstUnanswered;
      parts.add(child);
      unsettled++;
    }
    job.waitedForOwner();
  }

  private void assign(Part part, List<Call> calls) {
    Route route = links.mirror().route(part.batch.regionId());
    if (part.firstUnanswered != null && !canBeResent(part)) {
      failOnceFenced(part);
    } else if (route == null) {
      TableView split = tableAfterSplit(part);
      if (split == null) {
        refused.add(part.batch);
      } else {
        handToChildren(part, split);
      }
      settle(part);
    } else if (route.owner() == null) {
      job.waitedForOwner();
      waitBecause("it is failing over");
    } else {
      if (part.epoch != 0 && route.epoch() > part.epoch) {
        job.waitedForOwner();
      }
      part.epoch = route.epoch();
      part.call = callTo(route.owner(), calls);
      part.call.carried.add(part);
    }
  }

  /** The unanswered try may land until the epoch rises. */
  private void failOnceFenced(Part part) {
    if (hasMoved(part)) {
      job.waitedForOwner();
      doubt = unavailable(part, "it has left an owner that had not answered");
      settle(part);
    } else {
      waitBecause("its owner has not answered");
    }
  }

  private Call callTo(NodeIdentity owner, List<Call> calls) {
    for (Call call : calls) {
      if (call.node.bootId() == owner.bootId() && call.node.name().equals(owner.name())) {
        return call;
      }
    }
    calls.add(new Call(owner));
    return calls.getLast();
  }

  private void settle(Part part) {
    part.settled = true;
    unsettled--;
  }

  /** Sends the parts that have no call again after a pause, or sooner if the catalog changes. */
  private void retryAfter(Duration pause, String reason) {
    waitBecause(reason);
    if (!pausing) {
      pausing = true;
      pauses++;
      loop.schedule(
          pause,
          () -> {
            pausing = false;
            resting = false;
            reconsider();
          });
    }
  }

  private void waitBecause(String reason) {
    obstacle = reason;
    watchDeadline();
  }

  /** Says what the write waits for between rounds, and has it fail at the deadline. */
  protected final void waitFor(String what) {
    waitingFor = what;
    watchDeadline();
  }

  /** A call ends at the deadline by itself, so only a write that waits otherwise needs a timer. */
  private void watchDeadline() {
    if (expiry == null) {
      expiry = loop.schedule(deadline.remaining(), this::giveUp);
    }
  }

  private void finishIfSettled() {
    if (unsettled == 0 && !parts.isEmpty() && !hasEnded()) {
      endRound();
    }
  }

  private void giveUp() {
    for (Part part : parts) {
      if (!part.settled) {
        fail(unavailable(part, part.call == null ? obstacle : part.call.describeWait()));
        return;
      }
    }
    fail(new TallowException(ErrorCode.UNAVAILABLE, timedOut(waitingFor)));
  }

  protected static String timedOut(String waitingFor) {
    return "the write timed out waiting for " + waitingFor;
  }

  private TallowException unavailable(Part part, String cause) {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "region " + part.batch.regionId() + " is unavailable: " + cause);
  }

  /** Tells the nodes that still work on the write to stop. */
  @Override
  protected void release() {
    if (listening != null) {
      listening.remove();
      job.forgetWhenStopped(onStop);
    }
    if (expiry != null) {
      expiry.cancel();
    }
    for (Part part : parts) {
      if (part.call != null) {
        part.call.withdraw();
      }
    }
  }

  /** One try at one node. */
  private final class Call {
    final NodeIdentity node;
    final List<Part> carried = new ArrayList<>(parts.size() == 1 ? 1 : 4);

    /** Null until the try has left. */
    @Nullable CompletableFuture<Written> reply;

    private @Nullable CompletableFuture<Window.Place> credit;
    private long notAfter;
    private boolean withdrawn;

    Call(NodeIdentity node) {
      this.node = node;
    }

    void awaitCredit() {
      if (withdrawn) {
        return;
      }
      long bytes = 0;
      for (Part part : carried) {
        bytes += part.batch.rows().length;
      }
      credit = links.credit().enter(node, job, Kind.ofWrite(job), bytes, deadline);
      after(credit, _ -> sendIfWanted(), this::failed);
    }

    /** The hang-up of a client may be unread, above all when this gateway has just stalled. */
    private void sendIfWanted() {
      long wantedAt = loop.nanoTime();
      loop.afterPoll(() -> {
        dropIfClientHasGone();
        if (!withdrawn) {
          run(() -> send(wantedAt));
        }
      });
    }

    private void send(long wantedAt) {
      OwnerClocks.Clock clock = links.clocks().of(node);
      if (!clock.isKnownAt(loop.nanoTime())) {
        askForReading(clock, wantedAt);
        return;
      }
      notAfter = clock.atLeast(deadline.nanoTime());
      List<Batch> content = new ArrayList<>(carried.size());
      for (Part part : carried) {
        RegionBatch batch = part.batch;
        content.add(
            new Batch(
                part.target(),
                batch.rows(),
                batch.use(),
                part.id,
                part.firstUnanswered,
                part.isFirstResendInEpoch()));
        // The owner rules out a batch's earlier tries only until this try's deadline.
        if (part.lastUnanswered != null && part.lastUnanswered.epoch() == part.epoch) {
          notAfter = Math.max(notAfter, part.lastUnanswered.notAfter());
        }
      }
      Duration left = deadline.remaining();
      int millis = (int) left.toMillis();
      long transit = LEAST_TRANSIT_NANOS + 2 * Math.max(longestTry, clock.roundTrip());
      Caller caller = new Caller(job.tenant(), job.id(), millis, millis);
      Write write = new Write(content, caller, notAfter, clock.estimate(wantedAt + transit), null);
      reply = links.network().call(node.address(), write, left);
      after(reply, written -> answered(written, clock, wantedAt), this::failed);
    }

    private void askForReading(OwnerClocks.Clock clock, long wantedAt) {
      notAfter = OwnerClocks.PAST;
      var question =
          new Write(List.of(), new Caller(job.tenant(), job.id(), 0, 0), notAfter, notAfter, null);
      reply = links.network().call(node.address(), question, deadline.remaining());
      after(reply, written -> heardReading(written, clock, wantedAt), this::failed);
    }

    private void heardReading(Written written, OwnerClocks.Clock clock, long wantedAt) {
      if (written.clock() == null) {
        returnCredit();
        carried.forEach(part -> take(part, Outcome.NOT_SERVING));
        return;
      }
      long now = loop.nanoTime();
      // Rows take longer than this question on a narrow link.
      clock.heard(written.clock(), now, Math.max(now - wantedAt, clock.roundTrip()));
      withdraw();
      advance();
    }

    private void answered(Written written, OwnerClocks.Clock clock, long wantedAt) {
      if (written.clock() != null) {
        long now = loop.nanoTime();
        longestTry = Math.max(longestTry, now - wantedAt);
        clock.heard(written.clock(), now, now - wantedAt);
      }
      returnCredit();
      for (int i = 0; i < carried.size(); i++) {
        Part part = carried.get(i);
        Outcome outcome = written.outcomes().get(i);
        if (written.closed() != null && written.closed().get(i) != Long.MIN_VALUE) {
          closedBefore(written.closed().get(i), part.batch);
          // No wait would help, so it is planned again, unless an earlier try may have landed.
          outcome = part.firstUnanswered == null ? Outcome.STALE_SCHEMA : outcome;
        }
        take(part, outcome);
      }
      finishIfSettled();
    }

    private void failed(Throwable failure) {
      if (withdrawn) {
        return;
      }
      returnCredit();
      Throwable cause = TallowException.unwrap(failure);
      if (cause instanceof TallowException error
          && (!error.code().isTemporary() || error.code() == ErrorCode.HANDED_OVER)) {
        carried.forEach(part -> reject(part, error));
        finishIfSettled();
        return;
      }
      if (cause instanceof CallFailure) {
        job.waitedForOwner();
      }
      // A question for the owner's clock carries no rows.
      boolean harmless =
          notAfter == OwnerClocks.PAST
              || (cause instanceof CallFailure lost && !lost.mayBeDelivered());
      Outcome outcome =
          reply == null ? Outcome.BUSY : harmless ? Outcome.NOT_SERVING : Outcome.UNKNOWN;
      carried.forEach(part -> take(part, outcome));
    }

    /** The client hears of the error only once no try of any part can still land (S9). */
    private void reject(Part part, TallowException error) {
      if (part.firstUnanswered != null) {
        take(part, Outcome.UNKNOWN);
      } else if (equals(part.call)) {
        part.call = null;
        doubt = error;
        settle(part);
      }
    }

    private void take(Part part, Outcome outcome) {
      if (!equals(part.call)) {
        return;
      }
      part.call = null;
      switch (outcome) {
        case DONE -> {
          stored.add(part.target());
          settle(part);
        }
        case STALE_SCHEMA -> {
          refused.add(part.batch);
          settle(part);
        }
        case NOT_SERVING -> {
          links.successors().refused(part.batch.regionId());
          retryAfter(WHEN_REFUSED.after(pauses + 1), "its owner is not serving it");
        }
        case BUSY -> {
          resting = true;
          retryAfter(
              WHEN_BUSY.after(++part.busyAnswers),
              "its owner is overloaded, or waits for a coordinator");
        }
        case UNKNOWN -> {
          noteUnanswered(part);
          retryAfter(WHEN_REFUSED.after(pauses + 1), describeWait());
        }
      }
    }

    private void noteUnanswered(Part part) {
      part.lastUnanswered = new TryMark(part.epoch, notAfter);
      if (part.firstUnanswered == null) {
        part.firstUnanswered = part.lastUnanswered;
      }
    }

    /** Frees the call's credit too, unless it carries other regions' batches. */
    void stopAwaiting(Part part) {
      if (equals(part.call)) {
        part.call = null;
        if (notAfter != OwnerClocks.PAST) {
          noteUnanswered(part);
        }
        if (carried.stream().noneMatch(other -> equals(other.call))) {
          withdraw();
        }
      }
    }

    void withdraw() {
      withdrawn = true;
      for (Part part : carried) {
        part.call = equals(part.call) ? null : part.call;
      }
      if (reply != null) {
        reply.cancel(false);
      }
      returnCredit();
    }

    private void returnCredit() {
      if (credit == null) {
        return;
      }
      if (!credit.isDone()) {
        credit.cancel(false);
      } else if (!credit.isCompletedExceptionally()) {
        credit.join().release();
      }
    }

    String describeWait() {
      return node.name() + (reply == null ? " is behind with its work" : " has not answered");
    }
  }
}

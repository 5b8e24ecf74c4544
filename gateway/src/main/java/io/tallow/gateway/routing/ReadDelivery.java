package io.tallow.gateway.routing;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.OpenLog;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request that is safe to repeat, such as a scan, to the owners of its regions. It makes
 * one call to each node, and a node answers for all of its regions or for none.
 *
 * <p>A region's part is sent again after a refusal, or once its call is abandoned, until the time
 * is up. However the delivery ends, the nodes that still work on it are told to stop. The result is
 * empty if the table or its regions have changed.
 *
 * <p>If some of the regions are {@linkplain DoubtedRegions doubted}, the other parts are held back
 * until those have answered, or are evidently being worked on.
 *
 * <p>When a scan goes to many nodes, they leave it to this gateway to confirm that they are still
 * the owners. Such an answer counts only after its {@link OwnersCheck}. If that fails, the regions
 * are asked again, and on any later try the nodes confirm for themselves.
 */
final class ReadDelivery<R, T> {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
  private static final Duration OVERLOAD_PAUSE = Duration.ofSeconds(1);

  /** Longer than a node waits for a region to open before it refuses. */
  private static final Duration HOLD = Duration.ofMillis(1500);

  /** A node that was silent from the call's start is unreachable by then. */
  private static final Duration YOUNG_CALL = Duration.ofMillis(2500);

  private static final Backoff BACKOFF =
      Backoff.doubling(Duration.ofMillis(2), Duration.ofMillis(64));

  /** Fewer nodes would make no more calls than their logs have disks. */
  private static final int FEWEST_NODES_CHECKED_HERE = 4;

  /** Makes the request to one node, and reads its reply. */
  interface Question<R, T> {
    StorageRequest<R> about(
        List<Target> targets, boolean othersHaveAnswered, boolean gatewayConfirms);

    Outcome outcomeOf(R reply);

    /** Asked only if the outcome is DONE. */
    T answerIn(R reply);

    /** The log that must be confirmed before the answer counts, if any. */
    default @Nullable OpenLog unconfirmedIn(R reply) {
      return null;
    }
  }

  /** One region's share of the request. */
  private final class Part {
    Target target;
    boolean settled;
    boolean isHeld;

    /** The call that may still act on this part. A reply to any other call is ignored. */
    @Nullable Call call;

    Part(Target target) {
      this.target = target;
    }

    boolean hasMoved() {
      Route route = links.mirror().route(target.regionId());
      return route == null || route.epoch() > target.epoch();
    }

    boolean isStillAt(NodeIdentity node) {
      Route route = links.mirror().route(target.regionId());
      return route != null && route.epoch() == target.epoch() && node.equals(route.owner());
    }

    boolean isBlocked() {
      return !settled && (call == null || !call.sent || call.isStalled());
    }
  }

  private final Links links;
  private final Set<ReadDelivery<?, ?>> underWay;
  private final Question<R, T> question;
  private final ReadContext context;
  private final Job job;
  private final Loop loop;
  private final List<Part> parts;
  private final List<T> answers = new ArrayList<>(1);
  private final CompletableFuture<Optional<List<T>>> result = new CompletableFuture<>();
  private final Runnable check = this::check;
  private Loop.@Nullable Timer nextCheck;
  private int unsettled;
  private long startedAt;
  private int held;

  /** Answers whose check has not begun. */
  private final List<OwnersCheck.Answer> unchecked = new ArrayList<>(0);

  private int unconfirmed;
  private boolean hasCalled;
  private boolean stale;
  private boolean ended;

  private Duration nextPause = BACKOFF.first();
  private int pauses;
  private boolean pausing;
  private boolean resting;
  private String obstacle = "there was no time left to ask its owner";

  /** It is in {@code underWay} from its start to its end. */
  ReadDelivery(
      Links links,
      Set<ReadDelivery<?, ?>> underWay,
      TableSchema table,
      List<Route> regions,
      Question<R, T> question,
      ReadContext context) {
    this.links = links;
    this.underWay = underWay;
    this.question = question;
    this.context = context;
    job = context.job();
    loop = context.deadline().loop();
    unsettled = regions.size();
    parts = new ArrayList<>(unsettled);
    for (int i = 0; i < unsettled; i++) {
      parts.add(new Part(new Target(regions.get(i).regionId(), 0, table.id(), table.version())));
    }
  }

  CompletableFuture<Optional<List<T>>> start() {
    underWay.add(this);
    startedAt = loop.nanoTime();
    checkAfter(context.patience().remaining());
    job.whenStopped(check);
    if (!links.doubted().isEmpty()) {
      holdAllButTheDoubted();
    }
    advance();
    return result;
  }

  private void holdAllButTheDoubted() {
    List<Part> sound =
        parts.stream().filter(part -> !links.doubted().contains(part.target.regionId())).toList();
    if (!sound.isEmpty() && sound.size() < parts.size()) {
      sound.forEach(part -> part.isHeld = true);
      held = sound.size();
      loop.schedule(
          Collections.min(List.of(HOLD, context.patience().remaining().dividedBy(2))),
          () -> {
            if (pauses == 0 && parts.stream().allMatch(part -> part.isHeld || !part.isBlocked())) {
              endHold();
            }
          });
    }
  }

  private void endHold() {
    if (held > 0) {
      held = 0;
      parts.forEach(part -> part.isHeld = false);
      advance();
    }
  }

  /** Does whatever the current routes allow. It runs again on each change to the catalog. */
  void advance() {
    if (ended || context.deadline().hasPassed()) {
      return;
    }
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      if (!part.settled && part.call != null && part.hasMoved()) {
        part.call.abandon();
      }
    }
    List<Call> calls = new ArrayList<>(1);
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      if (!part.settled && !part.isHeld && part.call == null && (!resting || part.hasMoved())) {
        assign(part, calls);
      }
    }
    boolean confirmsHere = !hasCalled && calls.size() >= FEWEST_NODES_CHECKED_HERE;
    hasCalled |= !calls.isEmpty();
    for (int i = 0; i < calls.size() && !ended; i++) {
      calls.get(i).gatewayConfirms = confirmsHere;
      calls.get(i).takeCredit();
    }
    finishIfSettled();
  }

  private void assign(Part part, List<Call> calls) {
    Target planned = part.target;
    Route route = links.mirror().route(planned.regionId());
    if (route == null) {
      stale = true;
      settle(part);
    } else if (route.owner() == null) {
      obstacle = "it is failing over";
      job.waitedForOwner();
    } else {
      if (planned.epoch() != 0 && route.epoch() > planned.epoch()) {
        job.waitedForOwner();
      }
      part.target =
          new Target(route.regionId(), route.epoch(), planned.tableId(), planned.version());
      part.call = callTo(route.owner(), calls);
      part.call.parts.add(part);
      part.call.targets.add(part.target);
    }
  }

  /** A tenant's regions lie on a few dozen nodes at most, and most reads go to one. */
  private Call callTo(NodeIdentity node, List<Call> calls) {
    for (int i = 0; i < calls.size(); i++) {
      if (calls.get(i).node.equals(node)) {
        return calls.get(i);
      }
    }
    Call call = new Call(node);
    calls.add(call);
    return call;
  }

  private void settle(Part part) {
    part.settled = true;
    links.doubted().remove(part.target.regionId());
    unsettled--;
  }

  private void finishIfSettled() {
    if (unsettled == held) {
      endHold();
    }
    // A region that has refused may need a confirmed answer to vouch for the version (S6).
    if (!unchecked.isEmpty() && !ended && (unsettled == 0 || pauses > 0)) {
      OwnersCheck.run(links.network(), unchecked);
      unchecked.clear();
    }
    if (unsettled == 0 && unconfirmed == 0 && end()) {
      result.complete(stale ? Optional.empty() : Optional.of(answers));
    }
  }

  private void fail(Throwable failure) {
    if (end()) {
      result.completeExceptionally(failure);
    }
  }

  /** Returns false if it has ended before. */
  private boolean end() {
    if (ended) {
      return false;
    }
    ended = true;
    if (parts.size() > 8 && loop.nanoTime() - job.arrival() > 500_000_000L) System.err.println("RD " + loop.wallNanos() / 1000000 + " " + job.tenant() + " " + job.id() + " before " + (startedAt - job.arrival()) / 1000000 + " held " + job.heldUpNanos() / 1000000 + " took " + (loop.nanoTime() - startedAt) / 1000000 + " left " + unsettled + " of " + parts.size() + " unconf " + unconfirmed + " pauses " + pauses + " " + (job.reason() == null ? "-" : "stopped"));
    underWay.remove(this);
    requireNonNull(nextCheck).cancel();
    job.forgetWhenStopped(check);
    for (int i = 0; i < parts.size() && unsettled > 0; i++) {
      Part part = parts.get(i);
      if (!part.settled && part.call != null) {
        part.call.cancel();
      }
    }
    return true;
  }

  private void checkAfter(Duration wait) {
    Duration left = context.deadline().remaining();
    nextCheck = loop.schedule(wait.compareTo(left) < 0 ? wait : left, check);
  }

  /** Once patience has run out, every region must be being worked on. */
  private void check() {
    TallowException stopped = job.reason();
    if (stopped != null) {
      fail(stopped);
    } else if (context.deadline().hasPassed() || parts.stream().anyMatch(Part::isBlocked)) {
      giveUp();
    } else {
      checkAfter(CHECK_PERIOD);
    }
  }

  private void giveUp() {
    parts.stream()
        .filter(part -> !part.settled && !part.isHeld)
        .forEach(part -> links.doubted().add(part.target.regionId()));
    for (Part part : parts) {
      if (!part.settled && !part.isHeld) {
        String cause =
            part.call == null
                ? obstacle
                : part.call.node.name()
                    + (part.call.sent ? " has not answered" : " is behind with its work");
        fail(
            new TallowException(
                ErrorCode.UNAVAILABLE,
                "region " + part.target.regionId() + " is unavailable: " + cause));
        return;
      }
    }
    fail(new TallowException(ErrorCode.UNAVAILABLE, "the disk nodes have not answered"));
  }

  /** Makes the next pause a long one, since asking an overloaded node again adds to its load. */
  private void backOff() {
    nextPause = OVERLOAD_PAUSE;
    resting = true;
  }

  private void endPause() {
    pausing = false;
    resting = false;
    advance();
  }

  /** A node's answer that counts once the disks have confirmed its log (S13). */
  private final class Unconfirmed implements OwnersCheck.Answer {
    private final List<Part> answered;
    private final T answer;
    private final OpenLog log;

    Unconfirmed(List<Part> answered, T answer, OpenLog log) {
      this.answered = answered;
      this.answer = answer;
      this.log = log;
    }

    @Override
    public OpenLog log() {
      return log;
    }

    @Override
    public void checked(boolean isConfirmed) {
      unconfirmed--;
      if (isConfirmed) {
        answers.add(answer);
        finishIfSettled();
        return;
      }
      for (Part part : answered) {
        part.settled = false;
        part.call = null;
        unsettled++;
      }
      advance();
    }
  }

  /** One try at one node. It takes that node's reply. */
  private final class Call implements BiConsumer<@Nullable R, @Nullable Throwable> {
    final NodeIdentity node;
    final List<Part> parts = new ArrayList<>(1);
    final List<Target> targets = new ArrayList<>(1);

    /** Its credit, and then its reply. */
    @Nullable CompletableFuture<?> awaited;

    Window.@Nullable Place credit;
    boolean gatewayConfirms;
    boolean sent;
    long sentAt;

    Call(NodeIdentity node) {
      this.node = node;
    }

    StorageRequest<R> request() {
      return question.about(targets, !answers.isEmpty(), gatewayConfirms);
    }

    /** Work under way outlasts a short pause. A call that is younger than that has none to lose. */
    boolean isStalled() {
      return loop.nanoTime() - sentAt < YOUNG_CALL.toNanos()
          ? links.network().isSilent(node.address())
          : links.network().isUnreachable(node.address());
    }

    void takeCredit() {
      StorageRequest<R> request = request();
      if (!(request instanceof StorageRequest.Scan)) {
        send(request);
        return;
      }
      Kind kind = request.bulk() ? Kind.WIDE_QUERY : Kind.QUERY;
      CompletableFuture<Window.Place> place =
          links.credit().enter(node, job, kind, 0, context.patience());
      if (place.state() == Future.State.SUCCESS) {
        credit = place.resultNow();
        send(request);
      } else {
        awaited = place;
        place.whenComplete(this::gotCredit);
      }
    }

    void gotCredit(Window.@Nullable Place place, @Nullable Throwable refusal) {
      credit = place;
      if (refusal == null) {
        // Made anew, since it says how much patience is left.
        send(request());
      } else {
        accept(null, refusal);
      }
    }

    void send(StorageRequest<R> request) {
      CompletableFuture<R> reply;
      try {
        reply = links.network().call(node.address(), request, context.deadline().remaining());
      } catch (RuntimeException unsendable) {
        accept(null, unsendable);
        return;
      }
      awaited = reply;
      sent = true;
      sentAt = loop.nanoTime();
      context.observer().sent(node, sentAt);
      reply.whenComplete(this);
    }

    @Override
    public void accept(@Nullable R reply, @Nullable Throwable failure) {
      if (sent) {
        context.observer().ended(node, sentAt, reply, failure);
      }
      if (credit != null) {
        credit.release();
      }
      if (!equals(parts.getFirst().call)) {
        return;
      }
      if (reply != null) {
        take(reply);
      } else if (failure != null
          && TallowException.unwrap(failure) instanceof TallowException error) {
        failed(error);
      } else {
        job.waitedForOwner();
        refused("its owner cannot be reached");
      }
    }

    void take(R reply) {
      if (reply instanceof StorageRequest.Scanned scanned) {
        job.usedElsewhere(scanned.usedNanos());
      }
      switch (question.outcomeOf(reply)) {
        case DONE -> {
          OpenLog log = question.unconfirmedIn(reply);
          if (log == null) {
            answers.add(question.answerIn(reply));
          } else {
            unchecked.add(new Unconfirmed(parts, question.answerIn(reply), log));
            unconfirmed++;
          }
          for (int i = 0; i < parts.size(); i++) {
            settle(parts.get(i));
          }
          finishIfSettled();
        }
        case STALE_SCHEMA -> {
          if (end()) {
            result.complete(Optional.empty());
          }
        }
        case NOT_SERVING, UNKNOWN -> {
          parts.forEach(part -> links.successors().refused(part.target.regionId()));
          refused("its owner is not serving it");
        }
        case BUSY -> {
          // Another region's answer may be what this one waits for (S6).
          endHold();
          backOff();
          refused("its owner is overloaded, or waits for a coordinator");
        }
      }
    }

    void failed(TallowException error) {
      boolean overloaded = error.code() == ErrorCode.OVERLOADED;
      // A node that is overloaded is asked again only while it would have time to answer.
      boolean late = context.patience().remaining().compareTo(OVERLOAD_PAUSE.multipliedBy(2)) < 0;
      boolean lacksSnapshot = error.code() == ErrorCode.SERIALIZATION_FAILURE;
      boolean isFinal = !error.code().isTemporary() || error.code() == ErrorCode.HANDED_OVER;
      if (isFinal || lacksSnapshot || (overloaded && late && sent)) {
        fail(error);
        return;
      }
      if (overloaded) {
        backOff();
      }
      refused(error.getMessage());
    }

    /** Its parts are sent again after a pause, or sooner if the catalog changes. */
    void refused(String reason) {
      parts.forEach(part -> part.call = null);
      obstacle = reason;
      if (context.patience().hasPassed()) {
        giveUp();
      } else if (!pausing) {
        pausing = true;
        loop.schedule(nextPause, ReadDelivery.this::endPause);
        nextPause = BACKOFF.after(++pauses + 1);
        finishIfSettled();
      }
    }

    /** A node that keeps some of the regions is alive, and will finish what it has begun. */
    void abandon() {
      if (parts.stream().noneMatch(part -> part.isStillAt(node))) {
        cancel();
      }
    }

    void cancel() {
      parts.forEach(part -> part.call = equals(part.call) ? null : part.call);
      if (awaited != null) {
        awaited.cancel(false);
      }
    }
  }
}

package io.tallow.wire.peers;

import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Done;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Chain;
import io.tallow.wire.runtime.Destination;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The path to one other node, and the calls that wait on it. A node that owes an answer is pinged,
 * since a slow request proves nothing. If it stays silent but answers through another node, all
 * calls go that way until a direct ping is answered again.
 *
 * <p>A voter is never such a relay, since rows would crowd Raft off its link. It can be the
 * <em>witness</em> of a cut: it carries the pings and probes that let the leader find who is cut
 * off, while the search for a relay goes on.
 */
final class Peer implements Destination {
  private static final PeerRequest.Ping PING = new PeerRequest.Ping();
  private static final Duration PING_LIMIT = Duration.ofSeconds(1);

  /** A peer that takes seconds to answer must still give enough samples. */
  private static final Duration SAMPLE_LIMIT = Duration.ofSeconds(5);

  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int MOST_SAMPLES_OWED = 10;
  private static final long SILENT_NANOS = Duration.ofMillis(100).toNanos();
  private static final int TICKS_TO_FORGET = 32;
  private static final long LATELY_NANOS = Duration.ofSeconds(2).toNanos();

  /** Longer than any probe is held. */
  private static final long TROUBLE_NANOS = Duration.ofMillis(1200).toNanos();

  /** A detour that has lasted this long is a cut, and not a few lost packets. */
  private static final long CUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long IDLE_IN_TROUBLE_NANOS = Duration.ofMinutes(10).toNanos();

  /** After this many searches in a row, only every so many ticks has one. */
  private static final int EAGER_SEARCHES = 8;

  /** A full link looks like a cut on every path, and each further copy would keep it full. */
  private static final int MOST_TRIES = 3;

  final Address address;
  final Punctuality punctuality = new Punctuality();
  private final Loop loop;
  private final Network direct;
  private final BooleanSupplier mayBeOwnLink;
  private final Destination destination;
  private final Chain<Call<?>> calls = new Chain<>();

  /** Null until the first bulk call. */
  private @Nullable BulkPath bulk;

  private int otherCalls;
  private @Nullable Address relay;
  private @Nullable Address offeredRelay;
  private @Nullable Address witness;
  private @Nullable Address offeredWitness;
  private long witnessedAt;
  private long detourSince;
  private long heardAt;
  private long silentSince;
  private long neededAt;

  /** No waiting call is due before this. It spares most ticks a look at the calls. */
  private long firstDueAt;

  private long troubledAt;
  private boolean failing;
  private boolean forgotten;

  /** The longest that a ping has lately taken. Silence means little until it is well past that. */
  private long longestPing;

  private int samplesOwed;
  private int silentTicks;
  private int searches;
  private int relayedTicks;

  // With both, the process is gone, unless a firewall rejects this node and the relay alike.
  private boolean wasRefused;
  private boolean wasRelayRefused;

  /** {@code mayBeOwnLink} says whether so many peers need detours that its own link may be full. */
  Peer(Loop loop, Network direct, Address address, BooleanSupplier mayBeOwnLink) {
    this.mayBeOwnLink = mayBeOwnLink;
    this.loop = loop;
    this.direct = direct;
    this.address = address;
    destination = direct.destination(address);
    neededAt = loop.nanoTime();
    heardAt = neededAt - LATELY_NANOS;
    troubledAt = heardAt;
    firstDueAt = neededAt;
  }

  <R> CompletableFuture<R> call(Request<R> request, Duration timeout) {
    long now = loop.nanoTime();
    var reply = new Destination.Reply<R>();
    return reply.of(request, send(request, now, Destination.deadline(now, timeout), reply));
  }

  @Override
  public <R> Sent send(Request<R> request, long now, long deadline, Receiver<R> receiver) {
    neededAt = now;
    return new Call<>(request, now, deadline, receiver).send(now);
  }

  @Nullable Address relay() {
    return relay;
  }

  boolean hasWitness() {
    return witness != null;
  }

  /** Whether the peer answers, but only through another node. */
  boolean hasDetour() {
    return relay != null || witness != null;
  }

  boolean hasBulkCut() {
    return bulk != null && bulk.isCut();
  }

  /** Where many links lose packets, some stall for seconds. */
  boolean isCut(long now, boolean manyAreLate) {
    return hasDetour()
        ? now - detourSince > (manyAreLate ? 4 : 1) * CUT_NANOS
        : hasBulkCut() && !manyAreLate;
  }

  /** A witness's word does not count. */
  boolean wasHeardSince(long time) {
    return heardAt - time > 0;
  }

  boolean hasMissedPing() {
    return silentTicks > 1;
  }

  /**
   * Whether it has just missed a ping or left a call unanswered, though it may answer pings now.
   */
  boolean wasJustInTrouble(long now) {
    return now - troubledAt < TROUBLE_NANOS;
  }

  boolean isUnreachable(long now) {
    return silence(now) > LATELY_NANOS;
  }

  /** For how long it has been pinged in vain. */
  long silence(long now) {
    return silentTicks > 0 ? now - silentSince : 0;
  }

  boolean couldRelay(long now) {
    return relay == null && !failing && silentTicks == 0 && now - heardAt < LATELY_NANOS;
  }

  /** Once that is so, calls need a new peer. */
  boolean isForgotten() {
    return forgotten;
  }

  boolean forgetIfIdle(long now) {
    boolean inTrouble = hasDetour() || hasBulkCut() || punctuality.isSlow();
    forgotten =
        now - neededAt > (inTrouble ? IDLE_IN_TROUBLE_NANOS : IDLE_NANOS) && calls.isEmpty();
    return forgotten;
  }

  /** Keeps the path measured while no request uses it. */
  void sample(boolean needed) {
    if (needed) {
      neededAt = loop.nanoTime();
    }
    if (samplesOwed == 0 && !punctuality.wasJustSampled()) {
      sampleNow();
    }
  }

  void sampleNow() {
    if (samplesOwed < MOST_SAMPLES_OWED) {
      samplesOwed++;
      long now = loop.nanoTime();
      var reply = new Destination.Reply<Done>();
      reply.whenComplete((_, _) -> samplesOwed--);
      new Call<>(PING, now, now + SAMPLE_LIMIT.toNanos(), reply).send(now);
    }
  }

  /**
   * Looks after the path, and says whether that took any messages. {@code relays} takes the number
   * of earlier searches in this silence.
   */
  boolean tend(long now, IntFunction<List<Address>> relays) {
    longestPing -= longestPing / TICKS_TO_FORGET;
    if (witness != null && now - witnessedAt > LATELY_NANOS) {
      witness = null;
    }
    if (witness == null && !isSilent(now)) {
      silentTicks = 0;
      offeredRelay = null;
      offeredWitness = null;
      boolean tryDirect = relay != null && ++relayedTicks % EAGER_SEARCHES == 0;
      if (tryDirect) {
        ping(null);
      }
      return tryDirect;
    }
    // The offer has waited for a tick, so a node that has just woken is not taken to be cut off.
    if (offeredRelay != null) {
      turnTo(offeredRelay);
      return true;
    }
    if (offeredWitness != null) {
      callToWitness(offeredWitness, now);
    }
    if (silentTicks++ == 0) {
      silentSince = now;
      searches = 0;
      wasRefused = false;
      wasRelayRefused = false;
    }
    if (!isPingDue()) {
      return false;
    }
    ping(relay);
    if (silentTicks > 1) {
      troubledAt = now;
      if (relay != null) {
        ping(null);
      }
      Stream.concat(Stream.ofNullable(witness), relays.apply(searches++).stream())
          .distinct()
          .filter(other -> !other.equals(address))
          .forEach(this::ping);
    }
    return true;
  }

  /** Each ping of a process that is gone costs a new socket, here or at a relay. */
  private boolean isPingDue() {
    if (silentTicks > EAGER_SEARCHES) {
      return silentTicks % EAGER_SEARCHES == 0;
    }
    return !(wasRefused && wasRelayRefused && witness == null)
        || Integer.bitCount(silentTicks) == 1;
  }

  /** While the peer is silent or has a detour, its other calls' way decides. */
  void tendBulk(long now, IntFunction<List<Address>> relays) {
    if (bulk != null && silentTicks == 0 && !failing && !hasDetour()) {
      bulk.tend(now, relays, () -> troubledAt = loop.nanoTime());
    }
  }

  /** An echo is itself a trial of the direct way. */
  private @Nullable BulkPath bulkPathOf(Request<?> request) {
    if (!request.bulk() || request instanceof PeerRequest.Echo) {
      return null;
    }
    bulk = bulk == null ? new BulkPath(loop, direct, address) : bulk;
    return bulk;
  }

  private boolean isSilent(long now) {
    long patience = Math.clamp(2 * longestPing, SILENT_NANOS, PING_LIMIT.toNanos());
    if (now - heardAt < patience) {
      return false;
    }
    if (now - firstDueAt >= patience) {
      firstDueAt = now + IDLE_NANOS;
      calls.toList().forEach(call -> noteDue(call.dueAt));
    }
    return now - firstDueAt >= patience || (failing && now - neededAt < LATELY_NANOS);
  }

  private void noteDue(long dueAt) {
    if (calls.isEmpty() || dueAt - firstDueAt < 0) {
      firstDueAt = dueAt;
    }
  }

  private void ping(@Nullable Address through) {
    long sentAt = loop.nanoTime();
    // However late it is, a direct answer shows that there is no cut.
    CompletableFuture<Boolean> answer =
        through == null
            ? direct.call(address, PING, Duration.ofNanos(CUT_NANOS)).thenApply(_ -> false)
            : PeerService.pingThrough(direct, through, address, PING_LIMIT);
    answer.whenComplete((isThroughVoter, failure) -> {
      if (failure != null) {
        boolean refused =
            TallowException.unwrap(failure) instanceof CallFailure call
                && call.kind() == CallFailure.Kind.REFUSED;
        wasRefused |= refused && through == null;
        wasRelayRefused |= refused && through != null;
        return;
      }
      longestPing = Math.max(longestPing, loop.nanoTime() - sentAt);
      if (isThroughVoter) {
        witnessedBy(through);
      } else if (Objects.equals(through, relay)) {
        heard(loop.nanoTime());
      } else if (through == null) {
        turnTo(null);
      } else if (offeredRelay == null && silentTicks > 0) {
        offeredRelay = through;
      }
    });
  }

  private void witnessedBy(@Nullable Address voter) {
    // A relay may restart as a release that says what it is.
    if (Objects.equals(voter, relay)) {
      relay = null;
    }
    if (Objects.equals(voter, witness)) {
      witnessedAt = loop.nanoTime();
    } else if (witness == null && silentTicks > 0) {
      offeredWitness = voter;
    }
  }

  private void callToWitness(Address voter, long now) {
    if (!hasDetour()) {
      detourSince = now;
    }
    witness = voter;
    offeredWitness = null;
    witnessedAt = now;
    for (Call<?> call : calls.toList()) {
      if (call.request instanceof Probe) {
        call.sendAgain(now);
      }
    }
  }

  private void heard(long now) {
    witness = null;
    offeredWitness = null;
    heardAt = now;
    failing = false;
    silentTicks = 0;
    offeredRelay = null;
  }

  private void turnTo(@Nullable Address through) {
    long now = loop.nanoTime();
    if (!hasDetour()) {
      detourSince = now;
    }
    relay = through;
    heard(now);
    for (Call<?> call : calls.toList()) {
      if (call.hasEnded) {
        continue;
      }
      if (!call.request.repeatable()) {
        call.end();
        call.cancelTries();
        call.receiver.failed(new CallFailure(CallFailure.Kind.LOST, address));
      } else {
        call.sendAgain(now);
      }
    }
  }

  /** How long the receiver may keep the request on purpose. */
  private static int holdMillis(Request<?> request) {
    if (request instanceof Probe probe) {
      return probe.holdMillis();
    }
    return switch (request) {
      case CoordinatorRequest.FetchCatalog fetch -> fetch.waitMillis();
      case CoordinatorRequest.Gathered _ -> CoordinatorRequest.Gathered.HOLD_MILLIS;
      case DeputyRequest.WatchCell watch -> watch.probe().holdMillis();
      case DeputyRequest.FollowCatalog _ -> DeputyRequest.FollowCatalog.HOLD_MILLIS;
      case DeputyRequest.Forward r when r.unhurried() -> DeputyRequest.Forward.HOLD_MILLIS;
      default -> 0;
    };
  }

  /** Whether a sound node answers it at once, whatever it is about. */
  private static boolean isTimed(Request<?> request) {
    return request instanceof StorageRequest.Write
        || request instanceof DiskRequest.AppendEntries
        || request instanceof Probe
        || request instanceof PeerRequest.Ping;
  }

  /**
   * One call, and the receiver of its first try. Any try may answer a call, but only the latest may
   * fail it.
   */
  private final class Call<R> implements Sent, Receiver<R> {
    final Request<R> request;
    final Chain.Link<?> waiting;
    final Receiver<R> receiver;
    final long dueAt;
    final long endsAt;
    private final @Nullable BulkPath path;
    private Destination.@Nullable Sent allTries;
    private int tries = 1;

    /** Then the answer to the latest try shows no path for other calls. */
    private boolean isWithWitness;

    boolean hasEnded;

    Call(Request<R> request, long now, long deadline, Receiver<R> receiver) {
      this.request = request;
      this.receiver = receiver;
      dueAt = now + NANOS_PER_MILLI * holdMillis(request);
      noteDue(dueAt);
      waiting = calls.add(this);
      endsAt = deadline;
      path = bulkPathOf(request);
      if (path == null) {
        otherCalls++;
      } else {
        path.began(now);
      }
    }

    Sent send(long now) {
      allTries = sendTry(now, this);
      return this;
    }

    /** Gives false if the call has ended already. */
    boolean end() {
      hasEnded = true;
      if (!waiting.remove()) {
        return false;
      }
      if (path == null) {
        otherCalls--;
      } else {
        path.ended();
      }
      return true;
    }

    void sendAgain(long now) {
      if (hasEnded || endsAt - now <= 0 || tries >= MOST_TRIES || staysOnItsPath()) {
        return;
      }
      int attempt = ++tries;
      Destination.Sent earlier = Objects.requireNonNull(allTries);
      Destination.Sent latest =
          sendTry(
              now,
              new Destination.Receiver<R>() {
                @Override
                public void answered(R reply) {
                  ended(attempt, reply, null);
                }

                @Override
                public void failed(Throwable failure) {
                  ended(attempt, null, failure);
                }
              });
      allTries =
          () -> {
            earlier.cancel();
            latest.cancel();
          };
    }

    /** The leader's orders are what fills its link, and a relay shares that link. */
    private boolean staysOnItsPath() {
      return (request instanceof StorageRequest.ApplyRegions
              || request instanceof DeputyRequest.Order)
          && mayBeOwnLink.getAsBoolean();
    }

    private @Nullable Address relay() {
      return relay == null && path != null ? path.relay() : relay;
    }

    /** An answer on another connection must not hide that the usual one is stuck. */
    private boolean vouchesForPeer() {
      return !isWithWitness && (path == null || relay != null || otherCalls == 0);
    }

    private Sent sendTry(long now, Receiver<R> ofTry) {
      isWithWitness = witness != null && request instanceof Probe;
      Address through = isWithWitness ? witness : staysOnItsPath() ? null : relay();
      return through == null
          ? destination.send(request, now, endsAt, ofTry)
          : Destination.adapt(
              PeerService.callThrough(
                  direct, through, address, request, Duration.ofNanos(endsAt - now)),
              ofTry);
    }

    @Override
    public void cancel() {
      if (end()) {
        noteIfUnanswered();
        cancelTries();
      }
    }

    private void noteIfUnanswered() {
      if (isTimed(request) && loop.nanoTime() - dueAt > PING_LIMIT.toNanos()) {
        troubledAt = loop.nanoTime();
      }
    }

    void cancelTries() {
      if (allTries != null && request.cancellable()) {
        allTries.cancel();
      }
    }

    @Override
    public void answered(R reply) {
      ended(1, reply, null);
    }

    @Override
    public void failed(Throwable failure) {
      ended(1, null, failure);
    }

    private void ended(int attempt, @Nullable R value, @Nullable Throwable cause) {
      if (cause instanceof CallFailure unanswered) {
        if (attempt == tries && end()) {
          failing = true;
          if (path != null) {
            path.failed(unanswered);
          }
          noteIfUnanswered();
          cancelTries();
          // An earlier try may have arrived, whatever became of this one.
          boolean inDoubt = tries > 1 && !unanswered.mayBeDelivered();
          receiver.failed(inDoubt ? new CallFailure(CallFailure.Kind.LOST, address) : unanswered);
        }
        return;
      }
      long now = loop.nanoTime();
      if (attempt == tries && vouchesForPeer()) {
        heard(now);
      }
      if (path != null) {
        path.answered(now);
      }
      if (!end()) {
        return;
      }
      if (tries > 1) {
        cancelTries();
      }
      if (isTimed(request)) {
        boolean ping = request instanceof PeerRequest.Ping || request instanceof Probe;
        punctuality.answeredAfter(now - dueAt, ping);
      }
      if (cause == null) {
        receiver.answered(Objects.requireNonNull(value));
      } else {
        receiver.failed(cause);
      }
    }
  }
}

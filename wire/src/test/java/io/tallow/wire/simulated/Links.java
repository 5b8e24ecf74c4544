package io.tallow.wire.simulated;

import io.tallow.wire.Address;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Request;
import io.tallow.wire.layout.Layout;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The network between machines. Until told otherwise it delivers everything, once and in order. */
public final class Links {
  /** Sees every reply as its node gives it, even one that is then lost. */
  public interface Observer {
    void answered(Address node, Request<?> request, Object reply, Throwable failure);
  }

  /** Sees every request as it leaves. */
  public interface Tap {
    void sent(Address from, Address to, Request<?> request);
  }

  private record Link(Address from, Address to) {}

  private record Impairment(long delayNanos, double packetLoss) {}

  /** A machine's way out, with one queue for all its messages. */
  private static final class Uplink {
    final long bytesASecond;
    long freeAt;

    Uplink(long bytesASecond) {
      this.bytesASecond = bytesASecond;
    }
  }

  private static final long UNTIL_RESET_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long FIRST_RETRANSMISSION_NANOS = Duration.ofMillis(200).toNanos();

  private final World world;
  private final Set<Link> cut = new HashSet<>();
  private final Set<Link> withoutBulk = new HashSet<>();
  private final Map<Link, Long> stuckUntil = new HashMap<>();
  private final Map<Link, Long> lastArrival = new HashMap<>();
  private final Map<Link, Impairment> impairments = new HashMap<>();
  private final Map<Link, Integer> largestMessages = new HashMap<>();
  private final Map<Address, Uplink> uplinks = new HashMap<>();
  boolean stampsRequests = true;
  private boolean relaying = true;
  private Predicate<Request<?>> breaking = _ -> false;
  Consumer<Request<?>> arrivals = _ -> {};
  private Tap tap = (_, _, _) -> {};
  private Observer observer = (_, _, _, _) -> {};
  private double dropRate;
  private double repeatRate;
  private double delayRate;
  private long longestDelayNanos = 1;

  Links(World world) {
    this.world = world;
  }

  /** Loses everything sent in this direction. */
  public void cut(Address from, Address to) {
    cut.add(new Link(from, to));
  }

  public void cutBothWays(Address one, Address other) {
    cut(one, other);
    cut(other, one);
  }

  public boolean isCut(Address from, Address to) {
    return !cut.isEmpty() && cut.contains(new Link(from, to));
  }

  public void heal() {
    cut.clear();
  }

  /** Delays a link, and loses packets on it, which are sent again as TCP would. */
  public void impair(Address from, Address to, Duration delay, double packetLoss) {
    impairments.put(new Link(from, to), new Impairment(delay.toNanos(), packetLoss));
  }

  /** Loses larger requests and replies both ways, as a port with too small an MTU does. */
  public void loseLargerThan(int bytes, Address one, Address other) {
    largestMessages.put(new Link(one, other), bytes);
    largestMessages.put(new Link(other, one), bytes);
  }

  /** The same, and as on TCP, later requests are stuck behind a lost one until a reset. */
  public void stickOnLargerThan(int bytes, Address one, Address other) {
    loseLargerThan(bytes, one, other);
    stuckUntil.put(new Link(one, other), 0L);
    stuckUntil.put(new Link(other, one), 0L);
  }

  /** Loses what the connection for {@link Request#bulk} calls carries, and nothing else. */
  public void loseBulkCalls(Address from, Address to) {
    withoutBulk.add(new Link(from, to));
  }

  /** Has a machine's messages leave one after another, at this rate. */
  public void narrow(Address from, long bytesASecond) {
    uplinks.put(from, new Uplink(bytesASecond));
  }

  /** How long a message of a narrowed machine would now wait to leave. */
  public Duration backlog(Address from) {
    return Duration.ofNanos(Math.max(0, uplinks.get(from).freeAt - world.nanoTime()));
  }

  public void repair() {
    uplinks.clear();
    impairments.clear();
    largestMessages.clear();
    withoutBulk.clear();
    stuckUntil.clear();
  }

  /** Whether relays carry anything but pings. If not, there is no way around a cut. */
  public void allowRelays(boolean allowed) {
    relaying = allowed;
  }

  /** Plants a fault: only replies carry stamps from now on. */
  public void dropStampsOfRequests() {
    stampsRequests = false;
  }

  boolean carries(Request<?> request) {
    return relaying
        || !(request instanceof PeerRequest.Relay relay)
        || relay.request() instanceof PeerRequest.Ping;
  }

  /** Sets the shares of messages that are lost, repeated, and delayed so that others pass them. */
  public void disturb(double dropRate, double repeatRate, double delayRate, Duration longestDelay) {
    this.dropRate = dropRate;
    this.repeatRate = repeatRate;
    this.delayRate = delayRate;
    this.longestDelayNanos = longestDelay.toNanos() + 1;
  }

  /** Shows each request just before its handler gets it. */
  public void watchArrivals(Consumer<Request<?>> watcher) {
    arrivals = watcher;
  }

  public void tapWith(Tap tap) {
    this.tap = tap;
  }

  public void observeWith(Observer observer) {
    this.observer = observer;
  }

  void observe(Address node, Request<?> request, Object reply, Throwable failure) {
    observer.answered(node, request, reply, failure);
  }

  /** Breaks the connection of each such request. */
  public void breakConnectionsOf(Predicate<Request<?>> requests) {
    breaking = requests;
  }

  boolean breaksConnection(Request<?> request) {
    return breaking.test(request) || (dropRate > 0 && world.random().nextDouble() < dropRate);
  }

  void sendLate(Address from, Address to, Runnable arrival) {
    if (!isCut(from, to)) {
      world.at(world.nanoTime() + world.random().nextLong(longestDelayNanos), arrival);
    }
  }

  private long impairment(Address from, Address to) {
    Impairment link = impairments.isEmpty() ? null : impairments.get(new Link(from, to));
    if (link == null) {
      return 0;
    }
    long nanos = link.delayNanos();
    for (int lost = 0; world.random().nextDouble() < link.packetLoss(); lost++) {
      nanos += FIRST_RETRANSMISSION_NANOS << lost;
    }
    return nanos;
  }

  /** Runs {@code arrival} when, and as often as, a message on this link arrives. */
  public void send(Address from, Address to, Runnable arrival) {
    world.afterTask(() -> transmit(from, to, arrival));
  }

  /** The same for a request, whose size may matter. */
  void send(Address from, Address to, Request<?> request, Runnable arrival) {
    tap.sent(from, to, request);
    if (!isStuck(from, to, request)) {
      send(from, to, () -> sizeOf(request), arrival);
    }
  }

  private void send(Address from, Address to, LongSupplier bytes, Runnable arrival) {
    if (isTooLarge(from, to, bytes)) {
      return;
    }
    Uplink uplink = uplinks.isEmpty() ? null : uplinks.get(from);
    if (uplink == null) {
      send(from, to, arrival);
      return;
    }
    uplink.freeAt =
        Math.max(uplink.freeAt, world.taskTime())
            + bytes.getAsLong() * 1_000_000_000 / uplink.bytesASecond;
    world.at(uplink.freeAt, () -> transmit(from, to, arrival));
  }

  /** The same for a reply. One that is no record, such as a failure, counts as small. */
  void sendReply(Address from, Address to, Object reply, Runnable arrival) {
    send(
        from,
        to,
        () -> reply instanceof Record ? Layout.of(reply.getClass()).encode(reply).totalBytes() : 0,
        arrival);
  }

  private boolean isStuck(Address from, Address to, Request<?> request) {
    if (request.bulk()) {
      return !withoutBulk.isEmpty() && withoutBulk.contains(new Link(from, to));
    }
    Long until = stuckUntil.isEmpty() ? null : stuckUntil.get(new Link(from, to));
    if (until != null && until <= world.nanoTime() && isTooLarge(from, to, () -> sizeOf(request))) {
      stuckUntil.put(new Link(from, to), world.nanoTime() + UNTIL_RESET_NANOS);
    }
    return until != null && until > world.nanoTime();
  }

  private boolean isTooLarge(Address from, Address to, LongSupplier bytes) {
    Integer largest = largestMessages.isEmpty() ? null : largestMessages.get(new Link(from, to));
    return largest != null && bytes.getAsLong() > largest;
  }

  private static long sizeOf(Request<?> request) {
    return Layout.of(Request.class).encode(request).totalBytes();
  }

  private void transmit(Address from, Address to, Runnable arrival) {
    RandomGenerator random = world.random();
    if (isCut(from, to) || random.nextDouble() < dropRate) {
      return;
    }
    long time = world.nanoTime() + random.nextLong(50_000, 1_000_000) + impairment(from, to);
    if (random.nextDouble() < repeatRate) {
      world.at(time + random.nextLong(longestDelayNanos), arrival);
    }
    if (random.nextDouble() < delayRate) {
      world.at(time + random.nextLong(longestDelayNanos), arrival);
    } else {
      world.at(lastArrival.merge(new Link(from, to), time, Math::max), arrival);
    }
  }
}

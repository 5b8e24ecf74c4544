package io.tallow.wire.peers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The way of {@link Request#bulk} calls to one peer. Pings prove nothing about it, since they are
 * small and use another connection. So when its calls get no answer, a large echo is sent the same
 * way. If that is lost too, later calls go through a node that does get such an echo across.
 *
 * <p>Calls that are under way are not sent again. Their connection may only be full of their
 * answers, and a broken one ends them within seconds.
 */
final class BulkPath {
  private static final long OVERDUE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration ECHO_LIMIT = Duration.ofSeconds(2);

  /** A relay must do clearly better than the direct way, which may only be slow. */
  private static final Duration SEARCH_LIMIT = Duration.ofSeconds(1);

  private static final long BETWEEN_DIRECT_TRIES_NANOS = Duration.ofSeconds(5).toNanos();

  private final Loop loop;
  private final Network direct;
  private final Address peer;
  private @Nullable Address relay;
  private int calls;
  private int searches;
  private long answers;

  /** Since when calls have waited without an answer to any. */
  private long quietSince;

  private long triedDirectAt;
  private boolean hasFailed;
  private boolean isTrying;
  private boolean isCut;

  BulkPath(Loop loop, Network direct, Address peer) {
    this.loop = loop;
    this.direct = direct;
    this.peer = peer;
  }

  @Nullable Address relay() {
    return relay;
  }

  /** Whether the direct way has failed again since calls began to go around it. */
  boolean isCut() {
    return isCut && relay != null;
  }

  void began(long now) {
    quietSince = calls++ == 0 ? now : quietSince;
  }

  void ended() {
    calls--;
  }

  void answered(long now) {
    answers++;
    quietSince = now;
    hasFailed = false;
  }

  void failed(CallFailure failure) {
    hasFailed |= failure.kind() != CallFailure.Kind.REFUSED;
  }

  /**
   * Call it only while the peer answers pings. {@code relays} takes the number of earlier searches,
   * and {@code onLoss} hears of each echo that was lost.
   */
  void tend(long now, IntFunction<List<Address>> relays, Runnable onLoss) {
    if (isTrying) {
      return;
    }
    if (hasFailed || (calls > 0 && now - quietSince > OVERDUE_NANOS)) {
      tryPresentWay(relays, onLoss);
    } else if (relay != null && now - triedDirectAt > BETWEEN_DIRECT_TRIES_NANOS) {
      triedDirectAt = now;
      echo(null, ECHO_LIMIT)
          .thenAccept(passed -> {
            isCut = !passed;
            relay = passed ? null : relay;
          });
    }
  }

  private void tryPresentWay(IntFunction<List<Address>> relays, Runnable onLoss) {
    isTrying = true;
    long answersBefore = answers;
    // A connection that is only full refuses the echo at once, and then goes on answering.
    echo(relay, ECHO_LIMIT)
        .thenCombine(loop.sleep(SEARCH_LIMIT), (passed, _) -> passed)
        .thenAccept(passed -> {
          isTrying = false;
          if (passed) {
            searches = 0;
            quietSince = loop.nanoTime();
            hasFailed = false;
          } else if (answers == answersBefore) {
            relay = null;
            onLoss.run();
            search(relays.apply(searches++));
          }
        });
  }

  private void search(List<Address> relays) {
    isTrying = true;
    loop.schedule(SEARCH_LIMIT, () -> isTrying = false);
    relays.stream().filter(other -> !other.equals(peer)).forEach(this::offer);
  }

  /** A voter is no relay, since rows would crowd Raft off its link. */
  private void offer(Address other) {
    PeerService.pingThrough(direct, other, peer, SEARCH_LIMIT)
        .thenCompose(isVoter -> isVoter ? completedFuture(false) : echo(other, SEARCH_LIMIT))
        .thenAccept(passed -> {
          if (passed && relay == null) {
            relay = other;
            isCut = false;
            triedDirectAt = loop.nanoTime();
            answered(triedDirectAt);
          }
        });
  }

  private CompletableFuture<Boolean> echo(@Nullable Address through, Duration limit) {
    CompletableFuture<?> echoed =
        through == null
            ? direct.call(peer, PeerRequest.Echo.LARGE, limit)
            : PeerService.callThrough(direct, through, peer, PeerRequest.Echo.LARGE, limit);
    return echoed.handle((_, failure) -> failure == null);
  }
}

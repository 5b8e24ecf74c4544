package io.tallow.coordinator.procedures;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Has the owners log nothing from before a checkpoint's commit until they hear of it (S26). All
 * that the checkpoint holds was then logged before that commit, and all that it lacks was
 * acknowledged after it. The price is that writes wait for two round trips and one commit.
 */
public final class LogPause {
  /** The most that a write waits, unless a backup has failed with that. */
  public static final Duration USUAL_LIMIT = Duration.ofMillis(100);

  /** No write waits for these replies. */
  private static final Duration RESUME_LIMIT = Duration.ofSeconds(1);

  /** What the leases that had paused before the commit have logged since. */
  public record Ended(Map<Long, StorageRequest.Resumed> byLease) {
    /** Whether none of a checkpoint's writers has logged a record of it after its commit. */
    public boolean covers(long stamp, Collection<Long> writers) {
      return writers.stream()
          .map(byLease::get)
          .allMatch(reply -> reply != null && reply.lowestStampLogged() >= stamp);
    }
  }

  private final Environment io;
  private final long id;
  private final Map<Long, Address> owners = new TreeMap<>();
  private final Set<Long> paused = new HashSet<>();
  private final int wanted;
  private boolean hasBegun;

  public LogPause(Environment io, ClusterState state, Collection<Long> leases) {
    this.io = io;
    wanted = leases.size();
    id = io.loop().random().nextLong() | 1;
    leases.stream()
        .filter(lease -> state.leases().findLive(lease) != null)
        .forEach(lease -> owners.put(lease, state.addressOf(lease)));
  }

  /** It is never 0. */
  public long id() {
    return id;
  }

  /**
   * Commit the checkpoint only once this is done. A pause of no length goes first, so that no write
   * waits for an owner which is slow or gone.
   */
  public CompletableFuture<Done> begin(Duration limit) {
    Duration patience = limit.dividedBy(2);
    return pause(0, patience)
        .thenCompose(answered -> {
          hasBegun = answered.size() == wanted;
          return hasBegun ? pause(limit.toMillis(), patience) : completedFuture(Set.<Long>of());
        })
        .thenApply(answered -> {
          paused.addAll(answered);
          return Done.DONE;
        });
  }

  /**
   * Call it once this process has heard of the commit, so that the calls bring its stamp. Gives the
   * outcome, and never fails.
   */
  public CompletableFuture<Ended> end() {
    return hasBegun
        ? askAll(lease -> new StorageRequest.ResumeLog(lease, id), RESUME_LIMIT)
            .thenApply(replies -> {
              replies.keySet().retainAll(paused);
              return new Ended(replies);
            })
        : completedFuture(new Ended(Map.of()));
  }

  private CompletableFuture<Set<Long>> pause(long millis, Duration patience) {
    return askAll(lease -> new StorageRequest.PauseLog(lease, id, millis), patience)
        .thenApply(Map::keySet);
  }

  /** Asks all at once, since writes wait meanwhile. Gives the replies that came, by lease. */
  private <R> CompletableFuture<Map<Long, R>> askAll(
      LongFunction<StorageRequest<R>> question, Duration limit) {
    Map<Long, R> replies = new HashMap<>();
    return CompletableFuture.allOf(
            owners.entrySet().stream()
                .map(owner ->
                    io.network()
                        .call(owner.getValue(), question.apply(owner.getKey()), limit)
                        .thenAccept(reply -> replies.put(owner.getKey(), reply)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> replies);
  }
}

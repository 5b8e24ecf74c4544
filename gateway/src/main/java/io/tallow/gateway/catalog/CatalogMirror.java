package io.tallow.gateway.catalog;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.Route;
import io.tallow.wire.node.CatalogReader;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows the coordinators' catalog through one long poll, and keeps what it has while they are
 * away. Use it on its loop, except for {@link #current} and {@link #isLoaded}.
 */
public final class CatalogMirror {
  private static final int POLL_MILLIS = 500;

  /** A lost reply delays news of a failover by this much. */
  private static final Duration POLL_LIMIT = Duration.ofMillis(1500);

  /** At first and after a failure, the reply may be the whole catalog. */
  private static final Duration LONG_POLL_LIMIT = Duration.ofSeconds(10);

  private static final Duration CONFIRM_LIMIT = Duration.ofSeconds(3);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(50);

  private final Loop loop;
  private final CoordinatorClient coordinator;
  private final CatalogState state = new CatalogState();
  private final List<Runnable> listeners = new ArrayList<>();
  private final CompletableFuture<Catalog> loaded = new CompletableFuture<>();
  private volatile Catalog current = Catalog.EMPTY;
  private long mostRowBytes;
  private List<Address> firstGateways = List.of();
  private boolean confirming;
  private @Nullable CompletableFuture<Catalog> nextConfirmation;

  public CatalogMirror(Loop loop, CoordinatorClient coordinator) {
    this.loop = loop;
    this.coordinator = coordinator;
  }

  /** Starts the feed. The future completes with the first catalog. */
  public CompletableFuture<Catalog> start() {
    poll(LONG_POLL_LIMIT);
    return loaded;
  }

  public Catalog current() {
    return current;
  }

  public boolean isLoaded() {
    return loaded.isDone();
  }

  /** See {@link CatalogDelta#mostRowBytes}. */
  public long mostRowBytes() {
    return mostRowBytes;
  }

  /** The gateways that came with the first catalog. */
  public List<Address> firstGateways() {
    return firstGateways;
  }

  /** Returns a region's latest route, or null if it was dropped, truncated or split. */
  public @Nullable Route route(long regionId) {
    return state.route(regionId);
  }

  public @Nullable TableView table(long tableId) {
    return state.table(tableId);
  }

  /**
   * Takes a region's next route, or its children's, from its last owner, before any coordinator has
   * given them (S8).
   */
  public void anticipate(long regionId, List<Route> next) {
    Route known = route(regionId);
    if (known != null
        && !next.isEmpty()
        && known.epoch() < next.getFirst().epoch()
        && known.tableId() == next.getFirst().tableId()) {
      current = state.anticipate(current.index(), regionId, next);
      listeners.forEach(Runnable::run);
    }
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * Returns a catalog that shows every change committed before this call (S5). Callers share
   * rounds, but never one that had begun before they asked.
   */
  public CompletableFuture<Catalog> confirmed() {
    CompletableFuture<Catalog> confirmation =
        nextConfirmation == null ? new CompletableFuture<>() : nextConfirmation;
    nextConfirmation = confirmation;
    confirmNext();
    return confirmation;
  }

  /** Returns a catalog at this index or later. */
  public CompletableFuture<Catalog> reach(long index) {
    return current.index() >= index
        ? CompletableFuture.completedFuture(current)
        : fetchNews(false)
            .thenCompose(seen ->
                seen.index() >= index ? CompletableFuture.completedFuture(seen) : confirmed());
  }

  private void confirmNext() {
    CompletableFuture<Catalog> waiting = nextConfirmation;
    if (confirming || waiting == null) {
      return;
    }
    confirming = true;
    nextConfirmation = null;
    fetchNews(true)
        .whenComplete((catalog, failure) -> {
          confirming = false;
          confirmNext();
          if (failure == null) {
            waiting.complete(catalog);
          } else {
            waiting.completeExceptionally(failure);
          }
        });
  }

  private void poll(Duration limit) {
    fetch(new FetchCatalog(current.index(), false, POLL_MILLIS), limit)
        .whenComplete((_, failure) -> {
          if (failure == null) {
            poll(POLL_LIMIT);
          } else {
            loop.schedule(PAUSE_AFTER_FAILURE, () -> poll(LONG_POLL_LIMIT));
          }
        });
  }

  /**
   * Leaves the first catalog to the poll, which can get it from a follower. Hundreds of gateways
   * start together after a blackout, and the leader would otherwise send each of them all of it.
   */
  private CompletableFuture<Catalog> fetchNews(boolean linearizable) {
    CompletableFuture<Catalog> first = loaded.copy();
    if (!first.isDone()) {
      var late = new TallowException(ErrorCode.UNAVAILABLE, "no coordinator answered in time");
      loop.schedule(CONFIRM_LIMIT, () -> first.completeExceptionally(late));
    }
    return first.thenCompose(
        _ -> fetch(new FetchCatalog(current.index(), linearizable, 0), CONFIRM_LIMIT));
  }

  /** The limit is for each page. */
  private CompletableFuture<Catalog> fetch(FetchCatalog request, Duration limit) {
    return CatalogReader.WHOLE.read(request, coordinator, limit).thenApply(this::apply);
  }

  /** A delta covers all since an index that the mirror had reached, so any later one applies. */
  private Catalog apply(CatalogDelta delta) {
    if (delta.version() != 0 && delta.version() < VersionRange.OF_THIS_BUILD.oldest()) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, "this gateway's release lacks cluster version " + delta.version());
    }
    coordinator.learnVersion(delta.version());
    if (delta.index() >= current.index() && delta.mostRowBytes() > 0) {
      mostRowBytes = delta.mostRowBytes();
    }
    if (!isLoaded() && delta.gateways() != null) {
      firstGateways = delta.gateways();
    }
    if (delta.index() > current.index()) {
      boolean changed = delta.complete() || !isEmpty(delta);
      current = changed ? state.apply(delta) : current.at(delta.index());
      if (changed) {
        listeners.forEach(Runnable::run);
      }
      loaded.complete(current);
    }
    return current;
  }

  private static boolean isEmpty(CatalogDelta delta) {
    return delta.databases().isEmpty()
        && delta.tables().isEmpty()
        && delta.revisions().isEmpty()
        && delta.routes().isEmpty()
        && delta.tokens().isEmpty()
        && delta.alerts().isEmpty()
        && delta.evaluators() == null
        && delta.removed().isEmpty();
  }
}

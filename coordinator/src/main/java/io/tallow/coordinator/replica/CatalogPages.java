package io.tallow.coordinator.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.wire.CatalogBytes;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.node.CatalogPacking;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests for the catalog, and cuts a large answer into pages. It keeps such an edition
 * while it is being read, so that all its pages show one moment, and gateways that start together
 * share it. Its pages only refer to what the catalog holds anyway.
 *
 * <p>A reader that loses its edition starts again, and would take another reader's. So once all
 * places are taken, editions are made at a slow pace, each for all who have asked meanwhile.
 */
public final class CatalogPages {
  /** As {@link CatalogBytes} counts. A page has at least one entry. */
  private static final int PAGE_BYTES = 2 << 20;

  private static final int MOST_EDITIONS = 8;
  private static final Duration GAP_WHEN_FULL = Duration.ofMillis(500);
  public static final Duration SHARED_FOR = Duration.ofSeconds(3);
  private static final Duration KEPT_FOR = Duration.ofSeconds(10);

  /** Smaller answers are sent as they are. */
  private static final int FEWEST_PACKED_ROUTES = 16;

  private final class Edition {
    final long since;
    final CatalogDelta whole;
    final List<CatalogDelta> pages;
    final Map<Integer, CompletableFuture<CatalogDelta>> sent = new HashMap<>();
    final long madeAt = loop.nanoTime();
    Loop.Timer expiry = () -> {};

    Edition(long since, CatalogDelta whole, List<CatalogDelta> pages) {
      this.since = since;
      this.whole = whole;
      this.pages = pages;
    }

    CompletableFuture<CatalogDelta> page(int number) {
      // An asker that hangs up must not cancel it for the others.
      return sent.computeIfAbsent(number, _ -> packed(pages.get(number))).copy();
    }
  }

  private final Loop loop;
  private final CatalogHistory history;

  /** By id, the one that was last read at the end. */
  private final SequencedMap<Long, Edition> editions = new LinkedHashMap<>();

  private @Nullable CompletableFuture<Edition> awaited;

  /** The earliest index among those who wait. */
  private long awaitedSince;

  public CatalogPages(Loop loop, CatalogHistory history) {
    this.loop = loop;
    this.history = history;
  }

  /** The later page that the request asks for, or null if it must start from the first. */
  public @Nullable CompletableFuture<CatalogDelta> laterPage(FetchCatalog request) {
    CatalogDelta.Page page = request.page();
    Edition edition = page == null ? null : editions.get(page.edition());
    if (page == null || edition == null) {
      return null;
    }
    keep(page.edition(), edition);
    return edition.page(page.number());
  }

  /** The whole answer, if it is small or the asker takes no pages. */
  public CompletableFuture<CatalogDelta> firstPage(FetchCatalog request) {
    long since = history.reaches(request.sinceIndex()) ? request.sinceIndex() : 0;
    Edition shared =
        request.linearizable()
            ? null
            : shared(since, Math.max(request.sinceIndex(), request.referredAt() - 1));
    if (request.page() == null) {
      return completedFuture(shared == null ? history.since(request.sinceIndex()) : shared.whole);
    }
    if (shared != null) {
      return shared.page(0);
    }
    if (awaited == null || since > awaitedSince) {
      CatalogDelta whole = history.since(request.sinceIndex());
      List<CatalogDelta> pages = new Cutter(whole).cut();
      if (pages.size() == 1) {
        return packed(whole);
      }
      if (editions.size() < MOST_EDITIONS) {
        return publish(since, whole, pages).page(0);
      }
    }
    return nextEdition(since).thenCompose(edition -> edition.page(0));
  }

  /** It is made after all have asked, and a delta serves any gateway between its two ends (S5). */
  private CompletableFuture<Edition> nextEdition(long since) {
    awaitedSince = awaited == null ? since : Math.min(awaitedSince, since);
    if (awaited == null) {
      awaited =
          loop.sleep(GAP_WHEN_FULL)
              .thenApply(_ -> {
                awaited = null;
                CatalogDelta whole = history.since(awaitedSince);
                return publish(awaitedSince, whole, new Cutter(whole).cut());
              });
    }
    return awaited;
  }

  private Edition publish(long since, CatalogDelta whole, List<CatalogDelta> pages) {
    long id = loop.random().nextLong(1, Long.MAX_VALUE);
    for (int number = 0; number < pages.size(); number++) {
      pages.set(number, pages.get(number).as(new CatalogDelta.Page(id, number, pages.size())));
    }
    var edition = new Edition(since, whole, pages);
    keep(id, edition);
    return edition;
  }

  private CompletableFuture<CatalogDelta> packed(CatalogDelta answer) {
    boolean isSmall = answer.page() == null && answer.routes().size() < FEWEST_PACKED_ROUTES;
    return isSmall
        ? completedFuture(answer)
        : loop.adopt(
            CompletableFuture.supplyAsync(() -> CatalogPacking.pack(answer), loop.workers()));
  }

  private @Nullable Edition shared(long since, long reached) {
    return editions.values().stream()
        .filter(edition -> edition.since == since && edition.whole.index() > reached)
        .filter(edition -> loop.nanoTime() - edition.madeAt < SHARED_FOR.toNanos())
        .findFirst()
        .orElse(null);
  }

  private void keep(long id, Edition edition) {
    edition.expiry.cancel();
    edition.expiry = loop.schedule(KEPT_FOR, () -> editions.remove(id));
    editions.putLast(id, edition);
    if (editions.size() > MOST_EDITIONS) {
      editions.pollFirstEntry().getValue().expiry.cancel();
    }
  }

  private static final class Cutter {
    final CatalogDelta whole;
    final List<CatalogDelta> pages = new ArrayList<>();
    long room;

    Cutter(CatalogDelta whole) {
      this.whole = whole;
      turnPage();
    }

    List<CatalogDelta> cut() {
      deal(CatalogDelta::databases, CatalogBytes::of);
      deal(CatalogDelta::tokens, CatalogBytes::of);
      deal(CatalogDelta::alerts, CatalogBytes::of);
      deal(CatalogDelta::tables, CatalogBytes::of);
      deal(CatalogDelta::revisions, revision -> CatalogBytes.of(revision.outline()));
      deal(CatalogDelta::routes, _ -> CatalogBytes.REGION / 4);
      deal(CatalogDelta::removed, _ -> Long.BYTES);
      return pages;
    }

    <T> void deal(Function<CatalogDelta, List<T>> list, ToLongFunction<T> bytes) {
      for (T entry : list.apply(whole)) {
        if (room <= 0) {
          turnPage();
        }
        room -= bytes.applyAsLong(entry);
        list.apply(pages.getLast()).add(entry);
      }
    }

    void turnPage() {
      pages.add(whole.emptied());
      room = PAGE_BYTES;
    }
  }
}

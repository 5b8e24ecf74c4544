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
 */
public final class CatalogPages {
  /** As {@link CatalogBytes} counts. A page has at least one entry. */
  private static final int PAGE_BYTES = 2 << 20;

  private static final int MOST_EDITIONS = 8;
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
    Edition edition =
        request.linearizable()
            ? null
            : shared(since, Math.max(request.sinceIndex(), request.referredAt() - 1));
    if (edition == null) {
      CatalogDelta whole = history.since(request.sinceIndex());
      List<CatalogDelta> pages = new Cutter(whole).cut();
      if (pages.size() == 1) {
        return request.page() == null ? completedFuture(whole) : packed(whole);
      }
      long id = loop.random().nextLong(1, Long.MAX_VALUE);
      for (int number = 0; number < pages.size(); number++) {
        pages.set(number, pages.get(number).as(new CatalogDelta.Page(id, number, pages.size())));
      }
      edition = new Edition(since, whole, pages);
      keep(id, edition);
    }
    return request.page() == null ? completedFuture(edition.whole) : edition.page(0);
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

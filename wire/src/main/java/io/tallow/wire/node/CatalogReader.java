package io.tallow.wire.node;

import io.tallow.wire.Address;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Puts a catalog together from its pages. */
public final class CatalogReader {
  public static final CatalogReader WHOLE = new CatalogReader(CatalogPacking::addAll);

  /**
   * For the first page from one particular coordinator. The leader is asked if that takes longer.
   */
  private static final Duration FIRST_PAGE_LIMIT = Duration.ofSeconds(2);

  /**
   * Its source has just answered, and on a full link to begin again would only add to the delay.
   */
  private static final Duration PAGE_LIMIT = Duration.ofSeconds(8);

  private final BiConsumer<CatalogDelta, CatalogDelta> gather;

  /** {@code gather} adds a page's entries to the answer so far. */
  public CatalogReader(BiConsumer<CatalogDelta, CatalogDelta> gather) {
    this.gather = gather;
  }

  /**
   * Gives the whole answer of the leader, or of a follower that it names. The limit is for a page.
   */
  public CompletableFuture<CatalogDelta> read(
      FetchCatalog request, CoordinatorClient coordinator, Duration limit) {
    Function<FetchCatalog, CompletableFuture<CatalogDelta>> leader =
        new PageSource(coordinator, limit)::ask;
    return read(request.allowingReferral(), leader)
        .thenCompose(answer -> {
          Address referral = answer.referral();
          if (referral == null) {
            return CompletableFuture.completedFuture(answer);
          }
          CoordinatorClient follower = coordinator.only(referral);
          return read(
                  request.referred(answer.index()),
                  page ->
                      follower.call(
                          page,
                          CatalogDelta.Page.FIRST.equals(page.page())
                              ? FIRST_PAGE_LIMIT
                              : PAGE_LIMIT))
              .exceptionallyCompose(_ -> read(request, leader));
        });
  }

  /** Gives the whole answer to a request. {@code ask} makes one call. */
  public CompletableFuture<CatalogDelta> read(
      FetchCatalog request, Function<FetchCatalog, CompletableFuture<CatalogDelta>> ask) {
    return ask.apply(request.at(CatalogDelta.Page.FIRST))
        .thenCompose(first -> goOn(request, ask, first, first));
  }

  /** A coordinator that lacks the edition starts again, with a first page or a whole answer. */
  private CompletableFuture<CatalogDelta> goOn(
      FetchCatalog request,
      Function<FetchCatalog, CompletableFuture<CatalogDelta>> ask,
      CatalogDelta earlier,
      CatalogDelta reply) {
    CatalogDelta.Page page = reply.page();
    if (page == null && reply.packed() == null) {
      return CompletableFuture.completedFuture(reply);
    }
    CatalogDelta gathered = page == null || page.number() == 0 ? reply.emptied() : earlier;
    gather.accept(gathered, reply);
    return page == null || page.isLast()
        ? CompletableFuture.completedFuture(gathered)
        : ask.apply(request.at(page.next()))
            .thenCompose(next -> goOn(request, ask, gathered, next));
  }

  /**
   * Asks for later pages where the last came from. Any other coordinator would have to begin again,
   * and a slow leader and its followers could take turns at that without end.
   */
  private static final class PageSource {
    private final CoordinatorClient any;
    private final Duration limit;
    private CoordinatorClient last;

    PageSource(CoordinatorClient any, Duration limit) {
      this.any = any;
      this.limit = limit;
      last = any;
    }

    CompletableFuture<CatalogDelta> ask(FetchCatalog request) {
      return CatalogDelta.Page.FIRST.equals(request.page())
          ? askAny(request)
          : last.call(request, PAGE_LIMIT).exceptionallyCompose(_ -> askAny(request));
    }

    private CompletableFuture<CatalogDelta> askAny(FetchCatalog request) {
      return any.call(request, limit).whenComplete((_, _) -> last = any.onlyLastToAnswer());
    }
  }
}

package io.tallow.wire.node;

import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Puts a catalog together from its pages. */
public final class CatalogReader {
  private CatalogReader() {}

  /** Gives the whole answer to a request. {@code ask} makes one call. */
  public static CompletableFuture<CatalogDelta> read(
      FetchCatalog request, Function<FetchCatalog, CompletableFuture<CatalogDelta>> ask) {
    return ask.apply(request.at(CatalogDelta.Page.FIRST))
        .thenCompose(first -> goOn(request, ask, first, first));
  }

  /** A coordinator that lacks the edition starts again, with a first page or a whole answer. */
  private static CompletableFuture<CatalogDelta> goOn(
      FetchCatalog request,
      Function<FetchCatalog, CompletableFuture<CatalogDelta>> ask,
      CatalogDelta earlier,
      CatalogDelta reply) {
    CatalogDelta.Page page = reply.page();
    if (page == null) {
      return CompletableFuture.completedFuture(reply);
    }
    CatalogDelta gathered = page.number() == 0 ? reply.emptied() : earlier;
    gathered.addAll(reply);
    return page.isLast()
        ? CompletableFuture.completedFuture(gathered)
        : ask.apply(request.at(page.next()))
            .thenCompose(next -> goOn(request, ask, gathered, next));
  }
}

package io.tallow.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.results.ArrowResult;
import io.tallow.gateway.results.CsvResult;
import io.tallow.gateway.results.JsonResult;
import io.tallow.gateway.results.ParquetResult;
import io.tallow.gateway.results.ResultEncoder;
import io.tallow.gateway.results.ResultFormat;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Result;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pulls a result's pages, and encodes them no faster than the client reads. */
final class SqlReply implements Response.Rest {
  /** A result is held back up to this size, so that an error can still set the status. */
  private static final int HELD_BACK_BYTES = 1 << 20;

  /** Encoding more JSON at once would keep other clients waiting for the loop. */
  private static final int PIECE_BYTES = 256 << 10;

  private final Backend backend;
  private final Pages pages;
  private final ResultFormat format;
  private final ResultEncoder encoder;
  private Page page;
  private @Nullable CompletableFuture<Page> ahead;

  /** What the page takes, or 0 until a worker has weighed it. */
  private long pageBytes;

  /** Files are encoded by workers, which also load their libraries on first use. */
  static CompletableFuture<Response> to(
      HttpCall call, Backend backend, Result result, ResultFormat format) {
    return format == ResultFormat.JSON || result.columns().isEmpty()
        ? new SqlReply(call, backend, result, ResultFormat.JSON).begin()
        : backend
            .step(() -> backend.compute(() -> new SqlReply(call, backend, result, format)))
            .thenCompose(SqlReply::begin);
  }

  private SqlReply(HttpCall call, Backend backend, Result result, ResultFormat format) {
    this.backend = backend;
    this.format = format;
    pages = result.rest();
    encoder =
        switch (format) {
          case JSON ->
              new JsonResult(
                  result.command(),
                  result.notice(),
                  result.columns(),
                  "bits".equals(call.header("Tallow-NaN")));
          case CSV -> new CsvResult(result.columns(), !"keep".equals(call.parameter("formulas")));
          case PARQUET ->
              new ParquetResult(result.columns(), call.parameter("note"), backend.mostHeld());
          case ARROW -> new ArrowResult(result.columns());
        };
    page = result.first();
    encoder.start(page);
    encoder.fill(HELD_BACK_BYTES);
  }

  private CompletableFuture<Response> begin() {
    if (!encoder.isComplete() && encoder.size() < HELD_BACK_BYTES) {
      return encodeMore(HELD_BACK_BYTES).thenCompose(_ -> begin());
    }
    Response.Rest rest = encoder.isComplete() ? null : new Interruptible(backend, this);
    return completedFuture(
        new Response(200, Map.of("Content-Type", format.mediaType()), encoder.take(), rest));
  }

  @Override
  public CompletableFuture<Optional<ByteBuffer>> next() {
    if (encoder.size() > 0 || (encoder instanceof JsonResult json && json.fillFromPart())) {
      return completedFuture(Optional.of(encoder.take()));
    }
    if (encoder.isComplete()) {
      return completedFuture(Optional.empty());
    }
    CompletableFuture<?> encoded =
        encoder instanceof JsonResult json
            ? backend.step(() -> fetch().thenCompose(_ -> encodeJson(json)))
            : encodeMore(HELD_BACK_BYTES);
    return encoded.thenCompose(_ -> next());
  }

  /** Workers share a large page, and the loop encodes what is too little for that. */
  private CompletableFuture<Void> encodeJson(JsonResult json) {
    List<? extends Runnable> parts = json.share();
    if (parts.isEmpty()) {
      json.fill(PIECE_BYTES);
      return completedFuture(null);
    }
    if (page.last()) {
      return shareAmongWorkers(parts);
    }
    return whileFetching(() -> parts);
  }

  private CompletableFuture<?> encodeMore(int enoughBytes) {
    if (format == ResultFormat.JSON) {
      return backend.step(this::fetch).thenRun(() -> encoder.fill(enoughBytes));
    }
    return backend.step(() -> fetch().thenCompose(_ -> whileFetching(() -> fill(enoughBytes))));
  }

  private List<Runnable> fill(int enoughBytes) {
    encoder.fill(enoughBytes);
    return encoder.deferredWork();
  }

  /** The storage nodes read the next page while workers encode this one, and do what that gives. */
  private CompletableFuture<Void> whileFetching(Supplier<List<? extends Runnable>> encoding) {
    if (ahead == null && !page.last()) {
      ahead = pages.next();
    }
    CompletableFuture<?> encoded =
        backend
            .compute(() -> {
              // The query itself pays for only one page at a time.
              if (pageBytes == 0) {
                pageBytes = Long.BYTES * page.columns().stream().mapToLong(Vector::weight).sum();
              }
              Scratch.charge(pageBytes);
              return encoding.get();
            })
            .thenCompose(this::shareAmongWorkers);
    return CompletableFuture.allOf(encoded, ahead == null ? encoded : ahead);
  }

  private CompletableFuture<Void> shareAmongWorkers(List<? extends Runnable> parts) {
    return CompletableFuture.allOf(
        parts.stream()
            .map(part ->
                backend.compute(() -> {
                  part.run();
                  return part;
                }))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> fetch() {
    if (!encoder.needsPage()) {
      return completedFuture(null);
    }
    CompletableFuture<Page> coming = ahead == null ? pages.next() : ahead;
    ahead = null;
    return coming.thenAccept(next -> {
      page = next;
      pageBytes = 0;
      encoder.start(next);
    });
  }
}

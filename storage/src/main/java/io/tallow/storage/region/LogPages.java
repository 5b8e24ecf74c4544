package io.tallow.storage.region;

import io.tallow.disk.SharedLog.Page;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the logs that a region replays, and gives their records in order.
 *
 * <p>A page ends with its segment, and each fault of an owner or a disk node adds segments to a
 * region's tail. If they were read one by one, each failover in a row would take longer than the
 * last. So the first pages of the next segments are read together with the page that is due.
 */
final class LogPages {
  /** A page can pass its size by a whole record, so small ones are not read ahead. */
  private static final int LEAST_BYTES_AHEAD = 64 << 10;

  record Logged(LogSpan span, byte[] payload) {}

  /** What is left of one segment. */
  private static final class Piece {
    LogSpan span;
    @Nullable Page page;

    Piece(LogSpan span) {
      this.span = span;
    }
  }

  private final Deque<Piece> pieces = new ArrayDeque<>();
  private final BiFunction<LogSpan, Integer, CompletableFuture<Page>> source;

  LogPages(List<LogSpan> spans, BiFunction<LogSpan, Integer, CompletableFuture<Page>> source) {
    this.source = source;
    for (LogSpan span : spans) {
      long first = span.firstEntry();
      for (Segment segment : span.segments()) {
        if (first < segment.endEntry() && segment.endEntry() < span.endEntry()) {
          pieces.add(new Piece(span.between(first, segment.endEntry())));
          first = segment.endEntry();
        }
      }
      pieces.add(new Piece(span.between(first, span.endEntry())));
    }
  }

  boolean hasNext() {
    return !pieces.isEmpty();
  }

  /** Reads about so many bytes, of which up to half are for later calls. */
  CompletableFuture<List<Logged>> next(int bytes) {
    List<Piece> ahead =
        pieces.stream()
            .skip(1)
            .limit(bytes / 2 / LEAST_BYTES_AHEAD)
            .filter(piece -> piece.page == null)
            .toList();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    reads.add(read(pieces.getFirst(), ahead.isEmpty() ? bytes : bytes / 2));
    // An heir has its copy at hand, and forgets all that lies before a page that it gives.
    if (!reads.getFirst().isDone()) {
      ahead.forEach(piece -> reads.add(read(piece, bytes / 2 / ahead.size())));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> takeThoseInOrder());
  }

  long bytesAhead() {
    long bytes = 0;
    for (Piece piece : pieces) {
      if (piece.page != null) {
        bytes += piece.page.payloads().stream().mapToLong(payload -> payload.length).sum();
      }
    }
    return bytes;
  }

  private CompletableFuture<?> read(Piece piece, int bytes) {
    return source.apply(piece.span, bytes).thenAccept(page -> piece.page = page);
  }

  private List<Logged> takeThoseInOrder() {
    List<Logged> records = new ArrayList<>();
    while (hasNext()) {
      Piece first = pieces.getFirst();
      Page page = first.page;
      if (page == null) {
        break;
      }
      page.payloads().forEach(payload -> records.add(new Logged(first.span, payload)));
      first.page = null;
      LogSpan rest = page.rest();
      if (rest == null) {
        pieces.removeFirst();
      } else {
        first.span = rest;
      }
    }
    return records;
  }
}

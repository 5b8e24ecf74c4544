package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.Decoders;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.Sieve;
import io.tallow.model.TallowException;
import io.tallow.model.memory.Scratch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams pieces past a visitor, in short turns. It holds one tile's indexes and one slice's pages
 * at a time, charges both before it reads them, and holds no thread while it waits.
 */
public final class SliceWalk {
  private static final CompletableFuture<?> NO_WAIT = completedFuture(true);

  private final Deque<Piece> pieces;
  private final Allotment allotment;
  private final Visitor visitor;
  private final boolean keepPages;
  private final Turn turn;
  private final Decoders decoders = new Decoders();
  private final CompletableFuture<List<Piece>> unvisited = new CompletableFuture<>();
  private Cutter tileCutter;

  /** What to do next. Gives what the step after it must wait for, or null to go straight on. */
  private Supplier<@Nullable CompletableFuture<?>> step = this::takePiece;

  private boolean ended;
  private long indexBytes;
  private long pageBytes;
  private long cursorBytes;
  private long sieveBytes;

  /** How far a visit got. */
  public enum Progress {
    DONE,
    /** It gave way, and must be called again with the same slice. */
    PAUSED,
    /** It wants nothing more of any slice. */
    FULL
  }

  /** Is called by one thread at a time. */
  public interface Visitor {
    /** Cuts a tile, in the order in which to visit it. */
    List<Slice> slicesOf(Tile tile, List<Tile.Indexed> objects);

    /** Returns false if nothing in a piece can matter any more. */
    default boolean wants(Selection selection) {
      return true;
    }

    /** Whether a visit would end at its first row, so that rows should not be sieved for it. */
    default boolean isFull() {
      return false;
    }

    /** Whether it needs even those stored values that memtables replace. */
    default boolean readsStoredRowsAlone() {
      return true;
    }

    Progress visit(Slice slice, SeriesMerger series, Turn turn);

    /** Returns what a paused visit waits for. */
    default CompletableFuture<?> resumable() {
      return NO_WAIT;
    }
  }

  /**
   * Makes a walk.
   *
   * @param tileCutter its limit doubles with each tile, up to the usual one
   * @param keepPages whether pages that are read enter the cache
   */
  SliceWalk(
      List<? extends Piece> pieces,
      Cutter tileCutter,
      Allotment allotment,
      boolean keepPages,
      Visitor visitor) {
    this.pieces = new ArrayDeque<>(pieces);
    this.tileCutter = tileCutter;
    this.allotment = allotment;
    this.keepPages = keepPages;
    this.visitor = visitor;
    turn = new Turn(allotment.nanoClock(), allotment.memory());
  }

  /** Visits all of some tiles, whose pages pass the cache by. */
  public static CompletableFuture<?> rewrite(
      List<Tile> tiles, Allotment allotment, Visitor visitor) {
    return new SliceWalk(
            tiles,
            new Cutter(allotment.pieceBytes(), Cutter.Order.BY_KEY),
            allotment,
            false,
            visitor)
        .start(allotment.turns());
  }

  /** Gives the pieces that were not reached because the visitor was full. */
  CompletableFuture<List<Piece>> start(Executor firstTurn) {
    firstTurn.execute(this::runTurn);
    return unvisited;
  }

  private void runTurn() {
    CompletableFuture<?> wait;
    try {
      turn.begin();
      wait = Scratch.during(allotment.memory(), this::takeSteps);
    } catch (RuntimeException | Error failure) {
      fail(failure);
      return;
    }
    if (ended) {
      releaseAll();
      unvisited.complete(List.copyOf(pieces));
      return;
    }
    wait.whenComplete((_, failure) -> {
      if (failure == null) {
        allotment.turns().execute(this::runTurn);
      } else {
        fail(failure);
      }
    });
  }

  private CompletableFuture<?> takeSteps() {
    while (!ended) {
      CompletableFuture<?> wait = step.get();
      if (wait != null) {
        return wait;
      }
    }
    return NO_WAIT;
  }

  private <T> @Nullable CompletableFuture<?> after(
      CompletableFuture<T> future, Function<T, @Nullable CompletableFuture<?>> next) {
    step = () -> next.apply(future.join());
    return future.isDone() ? null : future;
  }

  private @Nullable CompletableFuture<?> takePiece() {
    step = this::takePiece;
    releaseSlice();
    if (!pieces.isEmpty() && turn.isOverAfter(Turn.WORK_BETWEEN_CHECKS / 4)) {
      return NO_WAIT;
    }
    Piece piece = pieces.poll();
    ended = piece == null;
    if (piece == null || !visitor.wants(piece.selection())) {
      return null;
    }
    return switch (piece) {
      case Tile tile -> open(tile);
      case Slice slice when allotment.sieves() && !slice.objects().isEmpty() -> sieve(slice);
      case Slice slice -> open(slice);
    };
  }

  private @Nullable CompletableFuture<?> open(Tile tile) {
    List<Tile> halves = tile.halves(tileCutter, allotment.pieceBytes());
    if (!halves.isEmpty()) {
      halves.reversed().forEach(pieces::push);
      return null;
    }
    tileCutter = tileCutter.withLimit(Math.min(allotment.pieceBytes(), tileCutter.limit() * 2));
    releaseAll();
    NarrowedTile narrowed = new NarrowedTile(tile, allotment.pieceBytes());
    long least = Math.min(tile.indexBytes(), narrowed.bytesToRead());
    return after(
        allotment.memory().chargeWhenFree(least),
        charged -> {
          indexBytes = charged;
          return least == tile.indexBytes()
              ? after(tile.indexes(), objects -> cut(tile, objects))
              : after(narrowed.read(), objects -> cut(narrowed, objects));
        });
  }

  private @Nullable CompletableFuture<?> cut(NarrowedTile tile, List<Tile.Indexed> objects) {
    long kept = tile.heapBytes();
    allotment.memory().charge(Math.max(0, kept - indexBytes));
    allotment.memory().release(indexBytes - kept);
    indexBytes = kept;
    Tile rest = tile.rest();
    if (rest != null) {
      pieces.push(rest);
    }
    return cut(tile.kept(), objects);
  }

  private @Nullable CompletableFuture<?> cut(Tile tile, List<Tile.Indexed> objects) {
    visitor.slicesOf(tile, objects).reversed().forEach(pieces::push);
    return takePiece();
  }

  private @Nullable CompletableFuture<?> open(Slice slice) {
    return read(slice.readings(), all -> visit(slice, slice.merger(all, this::chargeCursor)));
  }

  private @Nullable CompletableFuture<?> read(
      List<StoredObject.Reading> readings,
      Function<List<SeriesSource>, @Nullable CompletableFuture<?>> reader) {
    long bytes = 0;
    for (StoredObject.Reading reading : readings) {
      bytes += reading.heapBytes();
    }
    return after(
        allotment.memory().borrow(bytes),
        borrowed -> {
          pageBytes = borrowed;
          List<CompletableFuture<SeriesSource>> sources = new ArrayList<>(readings.size());
          readings.forEach(reading -> sources.add(reading.open(decoders, keepPages)));
          return after(Futures.all(sources), reader);
        });
  }

  private @Nullable CompletableFuture<?> sieve(Slice slice) {
    if (visitor.isFull()) {
      pieces.push(slice);
      ended = true;
      return null;
    }
    boolean keepsNewest = tileCutter.order() == Cutter.Order.NEWEST_FIRST;
    return sieve(
        slice,
        new Sieve(slice.selection(), allotment.sieveBytes(), keepsNewest),
        slice.readings().stream().flatMap(StoredObject.Reading::byStripe).iterator());
  }

  /** Takes one stripe in each turn. Then it visits what the sieve has kept, and later the rest. */
  private @Nullable CompletableFuture<?> sieve(
      Slice slice, Sieve sieve, Iterator<StoredObject.Reading> stripes) {
    while (stripes.hasNext()) {
      StoredObject.Reading stripe = stripes.next();
      if (stripe.reaches(sieve.kept())) {
        return read(
            List.of(stripe),
            sources -> {
              lendSieveBytes();
              sieve.add(sources.getFirst());
              keepSieveBytes(sieve.heapBytes());
              repayPages();
              step = () -> sieve(slice, sieve, stripes);
              return NO_WAIT;
            });
      }
    }
    sieve.leftOut().forEach(part -> pieces.push(slice.over(part)));
    Slice kept = slice.over(sieve.kept());
    if (sieve.isOverfull() && !visitor.readsStoredRowsAlone()) {
      kept.unflushed(this::chargeCursor).forEach(sieve::dropReplacedBy);
      allotment.memory().release(sieveBytes - sieve.heapBytes());
      sieveBytes = Math.min(sieveBytes, sieve.heapBytes());
    }
    return visit(kept, kept.merger(List.of(sieve.rows()), this::chargeCursor));
  }

  /**
   * Makes them the turn's, like texts that it has decoded, so that an answer can take them over.
   */
  private long lendSieveBytes() {
    long lent = sieveBytes;
    Scratch.adopt(lent);
    sieveBytes = 0;
    return lent;
  }

  private void keepSieveBytes(long most) {
    sieveBytes = Math.clamp(Scratch.used(), 0, most);
    Scratch.keep(sieveBytes);
  }

  private @Nullable CompletableFuture<?> visit(Slice slice, SeriesMerger series) {
    long lent = lendSieveBytes();
    Progress progress = visitor.visit(slice, series, turn);
    keepSieveBytes(lent);
    ended = progress == Progress.FULL;
    step = progress == Progress.PAUSED ? () -> visit(slice, series) : this::takePiece;
    return progress == Progress.PAUSED ? visitor.resumable() : null;
  }

  private void chargeCursor(long bytes) {
    allotment.memory().charge(bytes);
    cursorBytes += bytes;
  }

  private void repayPages() {
    allotment.memory().repay(pageBytes);
    pageBytes = 0;
  }

  private void releaseSlice() {
    repayPages();
    allotment.memory().release(cursorBytes + sieveBytes);
    cursorBytes = 0;
    sieveBytes = 0;
  }

  private void releaseAll() {
    releaseSlice();
    allotment.memory().release(indexBytes);
    indexBytes = 0;
  }

  /** Stops the other walks of its scan too. */
  private void fail(Throwable failure) {
    allotment.memory().stop(TallowException.of(failure));
    releaseAll();
    unvisited.completeExceptionally(failure);
  }
}

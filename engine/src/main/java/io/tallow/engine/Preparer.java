package io.tallow.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.correction.Editor;
import io.tallow.engine.correction.Erasure;
import io.tallow.engine.correction.LaterReaders;
import io.tallow.engine.correction.LaterValues;
import io.tallow.engine.correction.NewRows;
import io.tallow.engine.correction.Reach;
import io.tallow.engine.object.Corrections;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.Scanner;
import io.tallow.engine.series.Mask;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Prepares one correction in one region, a piece of bounded size at a time. The pieces of its own
 * rows are followed by those of its {@link LaterValues}, if it applies to a snapshot.
 */
final class Preparer implements RegionStore.Preparation {
  /** What it needs of its region. */
  interface Host {
    /** Stores rows, and then makes the next manifest with their objects. */
    RegionStore.Rewrite store(
        UnflushedRows rows, BiFunction<Manifest, List<StoredObject>, Manifest> outcome);

    void release();
  }

  private final ColumnarEngine.Resources resources;
  private final RegionStore.Request request;
  private final Manifest manifest;
  private final List<KeyRange> keys;
  private final CorrectionReader reader;
  private final Editor editor;
  private final Host host;
  private final Reservation memory;
  private final @Nullable ViewedSnapshot snapshot;
  private final List<UnflushedRows> laterWrites;
  private final LaterReaders laterReaders;

  // These pass between threads only by way of futures.
  private Editor.@Nullable Survey survey;
  private Erasure erasure = Erasure.NOTHING;
  private NewRows piece;
  private final Deque<LaterValues> laterValues = new ArrayDeque<>();
  private boolean hasEdited;
  private boolean isPieceOfLaterValues;
  private boolean hasStaged;

  Preparer(
      ColumnarEngine.Resources resources,
      Scanner scanner,
      RegionView view,
      RegionStore.Request request,
      Host host) {
    this.resources = resources;
    this.request = request;
    this.host = host;
    manifest = view.manifest();
    TableSchema table = request.table();
    ScanPlan scan = request.correction().where().scanOf(table).withoutSeriesOfLostTags(table);
    if (request.correction() instanceof Correction.ByRule rule && rule.mayMissPartners()) {
      scan = scan.notBefore(request.restorableFrom());
    }

    keys = request.correction().keysIn(table, view.range());
    memory = request.accounts().get();
    reader =
        new CorrectionReader(
            resources, scanner, view.range(), request.turns(), request.accounts(), memory);
    var basis = (RecordingSnapshot) request.basis();
    snapshot = basis == null ? null : basis.pin();
    laterWrites = basis == null ? List.of() : basis.laterWrites();
    laterReaders = basis == null ? LaterReaders.NONE : basis.laterReaders();
    RegionView rows = snapshot == null ? view : snapshot.viewFor(memory);
    editor =
        Editor.of(
            request.correction(),
            scan,
            table,
            Reach.of(table, manifest, request.nowNanos(), request.restorableFrom()),
            view.range(),
            reader.of(rows.manifest(), rows.memtables()),
            resources.masks().allowance());

    piece = newPiece();
  }

  private NewRows newPiece() {
    return new NewRows(request.table().firstTagId(), resources.nanoClock().getAsLong());
  }

  @Override
  public CompletableFuture<?> advance() {
    memory.release(memory.held() - editor.heldBytes());
    return completedFuture(this)
        .thenComposeAsync(_ -> survey == null ? survey() : completedFuture(survey), request.turns())
        .thenCompose(found -> {
          survey = found;
          isPieceOfLaterValues = hasEdited;
          return fillPiece();
        });
  }

  private CompletableFuture<Editor.Survey> survey() {
    return Erasure.of(
            request.correction(), request.table(), manifest, request.nowNanos(), reader::of)
        .thenCompose(found -> {
          erasure = found;
          return editor.survey();
        })
        .thenApplyAsync(
            found -> {
              laterReaders.requireUnaffectedBy(request.correction(), found);
              if (!laterWrites.isEmpty()) {
                Editor.Reader writes = reader.of(Manifest.EMPTY, laterWrites);
                found
                    .masks()
                    .forEach(
                        mask -> laterValues.add(new LaterValues(writes, request.table(), mask)));
              }
              resources
                  .masks()
                  .requireRoom(
                      erasure.heapBytes()
                          + found.masks().stream()
                              .mapToLong(mask -> mask.cover().heapBytes())
                              .sum());
              return found;
            },
            request.turns());
  }

  private CompletableFuture<Boolean> fillPiece() {
    long mostBytes = Math.min(4L * resources.objectBytes(), memory.largest() / 8);
    return writeSome()
        .thenCompose(more -> {
          long bytes = piece.heapBytes() + editor.heldBytes();
          memory.release(memory.held() - bytes);
          memory.growTo(bytes);
          return more && piece.heapBytes() < mostBytes ? fillPiece() : completedFuture(more);
        });
  }

  /** Gives whether the piece can take more rows of the same kind. */
  private CompletableFuture<Boolean> writeSome() {
    if (!isPieceOfLaterValues) {
      return editor
          .writeSome(piece)
          .thenApply(more -> {
            hasEdited = !more;
            return more;
          });
    }
    return laterValues
        .getFirst()
        .writeSome(piece)
        .thenApply(more -> {
          if (!more) {
            laterValues.removeFirst();
          }
          return !laterValues.isEmpty();
        });
  }

  @Override
  public RegionStore.@Nullable Rewrite stage() {
    return isPieceOfLaterValues ? storeLaterValues() : stageOwnRows();
  }

  private RegionStore.@Nullable Rewrite storeLaterValues() {
    UnflushedRows rows = finishPiece();
    return rows.extent().rowCount() == 0
        ? null
        : host.store(rows, (current, objects) -> current.repeating(objects, request.nowNanos()));
  }

  private UnflushedRows finishPiece() {
    UnflushedRows rows = piece.finish();
    piece = newPiece();
    return rows;
  }

  private RegionStore.@Nullable Rewrite stageOwnRows() {
    // An earlier owner may have staged a part of this very correction, which must not stay.
    if (rows() == 0
        && requireNonNull(survey).masks().isEmpty()
        && erasure.isEmpty()
        && manifest.corrections().staged() == null) {
      return null;
    }
    boolean isFirst = !hasStaged;
    hasStaged = true;
    return host.store(
        finishPiece(),
        (current, objects) -> {
          Corrections.Staged earlier =
              isFirst ? withoutRows() : requireNonNull(current.corrections().staged());
          return current
              .staging(
                  earlier.withRows(
                      Stream.concat(earlier.rows().stream(), objects.stream()).toList()))
              .withEachRollup(each ->
                  each.staging(erasure.buckets().getOrDefault(each.contents().id(), List.of())));
        });
  }

  private Corrections.Staged withoutRows() {
    List<Corrections.Applied> masks = new ArrayList<>();
    List<Mask> all = new ArrayList<>(requireNonNull(survey).masks());
    erasure.rows().forEach(cover -> all.add(new Mask(cover, List.of())));
    for (Mask mask : all) {
      Stream<StoredObject> reached =
          manifest.objects().stream()
              .filter(object ->
                  mask.cover().overlapsInTime(object.extent())
                      && keys.stream().anyMatch(object.extent().keys()::overlaps));
      masks.add(new Corrections.Applied(mask, Corrections.namesOf(reached), request.nowNanos()));
    }
    return new Corrections.Staged(
        request.id(),
        request.table().id(),
        Corrections.namesOf(manifest.objects().stream()),
        masks,
        List.of(),
        request.correction() instanceof Correction.Listed listed && listed.isWrite());
  }

  @Override
  public boolean isComplete() {
    return hasEdited && laterValues.isEmpty();
  }

  @Override
  public long rows() {
    return requireNonNull(survey).rows();
  }

  @Override
  public void stop() {
    reader.stop();
  }

  @Override
  public void close() {
    memory.close();
    if (snapshot != null) {
      snapshot.close();
    }
    host.release();
  }
}

package io.tallow.storage.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.wire.ArchiveRequest.Findings;
import io.tallow.wire.ArchiveRequest.Loss;
import io.tallow.wire.ArchiveRequest.ReadBack;
import io.tallow.wire.Archived;
import io.tallow.wire.Archived.Place;
import io.tallow.wire.Codec;
import io.tallow.wire.Done;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Looks for missing and damaged files among those of some regions and logs. It reads the last byte
 * that each needs of each file, and then whole objects in random order, for as long as it may.
 */
final class ArchiveInspection {
  /** It holds no more at a time. */
  private static final int PART_BYTES = 1 << 20;

  /** A request costs about as much as this many bytes. */
  private static final int LEAST_BYTES = 64 << 10;

  /** Some bytes, and what is lost with them. */
  private record Sample(Place place, Loss loss) {}

  private final ArchiveFolder folder;
  private final CopyPace pace;
  private final ReadBack request;
  private final List<Sample> samples = new ArrayList<>();
  private final Set<Loss> losses = new LinkedHashSet<>();
  private final Map<String, Integer> leastLengths = new HashMap<>();
  private long bytesRead;

  ArchiveInspection(ArchiveFolder folder, CopyPace pace, ReadBack request) {
    this.folder = folder;
    this.pace = pace;
    this.request = request;
  }

  CompletableFuture<Findings> run() {
    return inTurn(request.listings(), this::survey)
        .thenCompose(_ -> inTurn(request.pieces(), this::survey))
        .thenCompose(_ -> {
          Collections.shuffle(samples, folder.files().loop().random());
          return inTurn(samples, this::verify);
        })
        // A share that has gone meanwhile has lost nothing.
        .thenCompose(
            done -> losses.isEmpty() ? completedFuture(done) : folder.requireSameAs(request.to()))
        .thenApply(_ -> new Findings(List.copyOf(losses), bytesRead));
  }

  private CompletableFuture<?> survey(Archived.Stored region) {
    Place listing = region.listing();
    return folder
        .files()
        .readIfPresent(listing.file(), listing.offset(), listing.length())
        .thenCompose(bytes -> {
          var checksum = new CRC32C();
          checksum.update(bytes);
          if (bytes.length != listing.length() || (int) checksum.getValue() != listing.checksum()) {
            losses.add(new Loss(listing.file(), region.regionId(), 0));
            return completedFuture(Done.DONE);
          }
          Map<String, Integer> ends = new TreeMap<>();
          for (Archived.Item item : Codec.decode(bytes, Archived.Listing.class).items()) {
            Place place = item.place();
            ends.merge(place.file(), place.offset() + place.length(), Math::max);
            samples.add(new Sample(place, new Loss(place.file(), region.regionId(), 0)));
          }
          return inTurn(
              List.copyOf(ends.keySet()),
              file ->
                  requireLength(ends.getOrDefault(file, 0), new Loss(file, region.regionId(), 0)));
        });
  }

  private CompletableFuture<?> requireLength(int length, Loss otherwise) {
    String file = otherwise.file();
    return leastLengths.getOrDefault(file, 0) >= length
        ? completedFuture(Done.DONE)
        : folder
            .files()
            .readIfPresent(file, length - 1, 1)
            .thenAccept(last -> {
              if (last.length == 0) {
                losses.add(otherwise);
              } else {
                leastLengths.put(file, length);
              }
            });
  }

  /** Its directory comes last in its file, just before the file's checksum. */
  private CompletableFuture<?> survey(Archived.LogPiece piece) {
    String file = piece.directory().file();
    int length = piece.directory().offset() + piece.directory().length();
    var loss = new Loss(file, 0, piece.lease());
    return folder
        .files()
        .readIfPresent(file, length, Integer.BYTES)
        .thenAccept(checksum -> {
          if (checksum.length < Integer.BYTES) {
            losses.add(loss);
          } else {
            samples.add(
                new Sample(new Place(file, 0, length, ByteBuffer.wrap(checksum).getInt()), loss));
          }
        });
  }

  private CompletableFuture<?> verify(Sample sample) {
    if (bytesRead >= request.mostBytes() || losses.contains(sample.loss)) {
      return completedFuture(Done.DONE);
    }
    bytesRead += Math.max(LEAST_BYTES, sample.place.length());
    return isSound(sample.place, 0, new CRC32C())
        .thenCompose(isSound -> {
          if (!isSound) {
            losses.add(sample.loss);
          }
          return pace.restAfter(sample.place.length());
        });
  }

  private CompletableFuture<Boolean> isSound(Place place, int done, CRC32C checksum) {
    int length = Math.min(PART_BYTES, place.length() - done);
    if (length == 0) {
      return completedFuture((int) checksum.getValue() == place.checksum());
    }
    return folder
        .files()
        .readIfPresent(place.file(), place.offset() + done, length)
        .thenCompose(bytes -> {
          checksum.update(bytes);
          return bytes.length < length
              ? completedFuture(false)
              : isSound(place, done + length, checksum);
        });
  }

  private static <T> CompletableFuture<Done> inTurn(
      List<T> items, Function<T, CompletableFuture<?>> work) {
    CompletableFuture<Done> done = completedFuture(Done.DONE);
    for (T item : items) {
      done = done.thenCompose(_ -> work.apply(item).thenApply(_ -> Done.DONE));
    }
    return done;
  }
}

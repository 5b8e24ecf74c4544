package io.tallow.storage.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.Parcel;
import io.tallow.wire.Archived.Place;
import io.tallow.wire.runtime.Loop;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads small places of an archive by whole blocks, and keeps the latest. Neighbouring regions lie
 * side by side in its files and are restored together, so they then share requests.
 */
final class ArchiveReads {
  static final int BLOCK_BYTES = 128 << 10;
  private static final int MOST_BLOCKS = 64;
  private static final Duration KEPT_FOR = Duration.ofSeconds(5);

  private record Block(String folder, String file, int number) {}

  private final Loop loop;
  private final SequencedMap<Block, CompletableFuture<byte[]>> blocks = new LinkedHashMap<>();

  ArchiveReads(Loop loop) {
    this.loop = loop;
  }

  CompletableFuture<byte[]> read(ArchiveFolder folder, Place place) {
    if (place.length() > BLOCK_BYTES) {
      return folder.read(place);
    }
    int first = place.offset() / BLOCK_BYTES;
    int last = (place.offset() + place.length() - 1) / BLOCK_BYTES;
    return block(folder, place, first)
        .thenCombine(
            first == last ? completedFuture(new byte[0]) : block(folder, place, last),
            (head, rest) -> {
              int start = Math.min(place.offset() % BLOCK_BYTES, head.length);
              int fromHead = Math.min(place.length(), head.length - start);
              var bytes = new ByteArrayOutputStream(place.length());
              bytes.write(head, start, fromHead);
              bytes.write(rest, 0, Math.min(place.length() - fromHead, rest.length));
              return folder.verified(place, bytes.toByteArray());
            })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            blocks.clear();
          }
        });
  }

  private CompletableFuture<byte[]> block(ArchiveFolder folder, Place place, int number) {
    var key = new Block(folder.files().path(), place.file(), number);
    CompletableFuture<byte[]> bytes = blocks.get(key);
    if (bytes == null) {
      bytes = folder.files().read(key.file, number * BLOCK_BYTES, BLOCK_BYTES, new Parcel());
      loop.schedule(KEPT_FOR, () -> blocks.remove(key));
    }
    blocks.putLast(key, bytes);
    if (blocks.size() > MOST_BLOCKS) {
      blocks.pollFirstEntry();
    }
    return bytes;
  }
}

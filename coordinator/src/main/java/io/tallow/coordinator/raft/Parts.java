package io.tallow.coordinator.raft;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Carries an entry that is larger than Ratis takes as several in a row. It counts only once all of
 * them have committed, so it is still all or nothing (S1).
 */
final class Parts {
  private static final int PART_BYTES = 4 << 20;
  private static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private ByteString gathered = ByteString.EMPTY;
  private long gatheredId;

  /** Returns the log's entries for one of the replica's. Nearly always that is a single one. */
  static List<ByteString> cut(byte[] entry) {
    if (entry.length <= PART_BYTES) {
      return List.of(Entries.forReplica(entry));
    }
    long id = ThreadLocalRandom.current().nextLong();
    return IntStream.range(0, Math.ceilDiv(entry.length, PART_BYTES))
        .mapToObj(number -> part(id, entry, number * PART_BYTES))
        .toList();
  }

  private static ByteString part(long id, byte[] entry, int offset) {
    int length = Math.min(PART_BYTES, entry.length - offset);
    ByteBuffer part = ByteBuffer.allocate(HEADER_BYTES + length);
    part.putLong(id).putInt(offset).putInt(entry.length).put(entry, offset, length);
    return Entries.part(part.array());
  }

  /** Takes a committed part, and returns the entry that it completes, if any. */
  Optional<byte[]> add(byte[] body) {
    ByteBuffer part = ByteBuffer.wrap(body);
    long id = part.getLong();
    int offset = part.getInt();
    int total = part.getInt();
    if (id != gatheredId || offset != gathered.size()) {
      // A change of leader cut the earlier entry short.
      clear();
    }
    if (offset == gathered.size()) {
      gatheredId = id;
      gathered = gathered.concat(ByteString.copyFrom(part));
    }
    if (gathered.size() < total) {
      return Optional.empty();
    }
    byte[] whole = gathered.toByteArray();
    clear();
    return Optional.of(whole);
  }

  /** A snapshot taken now would lose the parts so far. */
  boolean isMidway() {
    return !gathered.isEmpty();
  }

  void clear() {
    gathered = ByteString.EMPTY;
  }
}

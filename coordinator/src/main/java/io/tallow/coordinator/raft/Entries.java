package io.tallow.coordinator.raft;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * The log's entries: one byte for the kind, then the replica's bytes, a part of them or boot ids.
 */
final class Entries {
  private static final byte REPLICA = 0;
  private static final byte ADMISSION = 1;
  private static final byte PART = 2;

  private Entries() {}

  static ByteString forReplica(byte[] entry) {
    return wrap(ByteBuffer.allocate(1 + entry.length).put(REPLICA).put(entry));
  }

  static ByteString part(byte[] part) {
    return wrap(ByteBuffer.allocate(1 + part.length).put(PART).put(part));
  }

  static ByteString admission(List<Long> bootIds) {
    ByteBuffer entry = ByteBuffer.allocate(1 + Long.BYTES * bootIds.size()).put(ADMISSION);
    bootIds.forEach(entry::putLong);
    return wrap(entry);
  }

  static boolean isForReplica(ByteString entry) {
    return entry.byteAt(0) == REPLICA;
  }

  static boolean isPart(ByteString entry) {
    return entry.byteAt(0) == PART;
  }

  static byte[] body(ByteString entry) {
    return entry.substring(1).toByteArray();
  }

  static boolean admits(ByteString admission, long bootId) {
    for (ByteBuffer ids = ByteBuffer.wrap(body(admission)); ids.hasRemaining(); ) {
      if (ids.getLong() == bootId) {
        return true;
      }
    }
    return false;
  }

  private static ByteString wrap(ByteBuffer entry) {
    return UnsafeByteOperations.unsafeWrap(entry.flip());
  }
}

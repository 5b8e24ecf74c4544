package io.tallow.wire.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Optional;

/**
 * The first frame each way on a connection. Its layout never changes.
 *
 * @param clusterId empty while the sender has not learned it
 * @param serving whether the sender answers requests yet
 */
record Hello(int version, String clusterId, boolean serving) {
  /** Raised when messages change in a way that an older node would misread. */
  static final int VERSION = 1;

  private static final int MAGIC = 0x54414c57; // "TALW"

  static Hello read(ByteBuf frame) {
    if (frame.readInt() != MAGIC) {
      throw new CorruptedFrameException("the other side is not a Tallow node");
    }
    int version = frame.readInt();
    boolean serving = frame.readBoolean();
    return new Hello(version, frame.toString(UTF_8), serving);
  }

  ByteBuf toFrame(ByteBufAllocator allocator) {
    ByteBuf frame = allocator.buffer().writeInt(0);
    frame.writeInt(MAGIC).writeInt(version).writeBoolean(serving);
    frame.writeCharSequence(clusterId, UTF_8);
    return Frames.seal(frame);
  }

  boolean matches(Hello other) {
    return version == other.version && !clusterId.isEmpty() && clusterId.equals(other.clusterId);
  }

  /** Says why the two nodes can never talk. One that is still starting is not in conflict. */
  Optional<String> conflictWith(Hello other) {
    if (version != other.version) {
      return Optional.of("it speaks protocol " + other.version + " and this node " + version);
    }
    if (matches(other) || clusterId.isEmpty() || other.clusterId.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of("it is in cluster " + other.clusterId + " and this node in " + clusterId);
  }
}

package io.tallow.wire.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import io.tallow.model.version.VersionRange;
import java.util.Optional;

/**
 * The first frame each way on a connection. Its layout never changes.
 *
 * @param clusterId empty while the sender has not learned it
 * @param serving in an answer, whether its sender takes requests yet. The caller sends false on a
 *     connection that will carry only appends, which release 0.4.0 ignores.
 */
public record Hello(VersionRange versions, String clusterId, boolean serving) {
  private static final int MAGIC = 0x54414c57; // "TALW"

  static Hello read(Frame arrived) {
    ByteBuf frame = Unpooled.wrappedBuffer(arrived.whole());
    if (frame.readInt() != MAGIC) {
      throw new CorruptedFrameException("the other side is not a Tallow node");
    }
    int older = frame.readUnsignedShort();
    int newest = frame.readUnsignedShort();
    boolean serving = frame.readBoolean();
    return new Hello(new VersionRange(newest - older, newest), frame.toString(UTF_8), serving);
  }

  ByteBuf toFrame(ByteBufAllocator allocator) {
    ByteBuf frame = allocator.buffer().writeInt(0).writeInt(MAGIC);
    frame.writeShort(versions.newest() - versions.oldest()).writeShort(versions.newest());
    frame.writeBoolean(serving).writeCharSequence(clusterId, UTF_8);
    return Frames.seal(frame);
  }

  boolean matches(Hello other) {
    return versions.overlaps(other.versions)
        && !clusterId.isEmpty()
        && clusterId.equals(other.clusterId);
  }

  /** Says why the two nodes can never talk. One that is still starting is not in conflict. */
  Optional<String> conflictWith(Hello other) {
    if (!versions.overlaps(other.versions)) {
      return Optional.of("it speaks " + other.versions + " and this node " + versions);
    }
    if (matches(other) || clusterId.isEmpty() || other.clusterId.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of("it is in cluster " + other.clusterId + " and this node in " + clusterId);
  }
}

package io.tallow.engine.object;

import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.FrameChecksum;

/** A frame is a version byte, contents, and a CRC-32C of both in 8 bytes. It is read as a whole. */
final class Frames {
  static final int CONTENTS = 1;

  /** Eight, so that bit readers may look past the end of the contents. */
  static final int TRAILER_BYTES = Long.BYTES;

  static final int FIRST_VERSION = 1;

  private Frames() {}

  /** Starts a frame in an empty sink. */
  static ByteSink open(ByteSink sink) {
    return open(sink, FIRST_VERSION);
  }

  static ByteSink open(ByteSink sink, int version) {
    sink.putByte(version);
    return sink;
  }

  static void setVersion(ByteSink open, int version) {
    open.array()[0] = (byte) version;
  }

  static byte[] close(ByteSink sink) {
    FrameChecksum.append(sink);
    return sink.toArray();
  }

  /** Returns the frame if it is whole and of a known version. */
  static byte[] checked(byte[] frame, ObjectName object, RegionObjects folder, int newestVersion) {
    if (!FrameChecksum.isOneFrame(frame)) {
      throw new TallowException(ErrorCode.CORRUPT, "wrong checksum in " + folder.describe(object));
    }
    if (frame[0] < FIRST_VERSION || frame[0] > newestVersion) {
      throw new TallowException(
          ErrorCode.CORRUPT, object + " has format version " + frame[0] + ", which is unknown");
    }
    return frame;
  }
}

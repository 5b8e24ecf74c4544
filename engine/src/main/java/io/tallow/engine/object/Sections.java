package io.tallow.engine.object;

import io.tallow.model.ObjectName;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.util.Arrays;
import java.util.EnumMap;

/** The contents of a manifest's {@link Section}s. An empty section is the same as none. */
final class Sections {
  static final Sections NONE = new Sections(new EnumMap<>(Section.class));
  private static final byte[] EMPTY = {};

  private final EnumMap<Section, byte[]> contents;

  private Sections(EnumMap<Section, byte[]> contents) {
    this.contents = contents;
  }

  boolean isEmpty() {
    return contents.isEmpty();
  }

  byte[] get(Section section) {
    return contents.getOrDefault(section, EMPTY);
  }

  Sections with(Section section, byte[] bytes) {
    EnumMap<Section, byte[]> changed = new EnumMap<>(contents);
    if (bytes.length == 0) {
      changed.remove(section);
    } else {
      changed.put(section, bytes);
    }
    return new Sections(changed);
  }

  void writeTo(ByteSink sink) {
    sink.putUnsigned(contents.size());
    contents.forEach((section, bytes) -> {
      sink.putUnsigned(section.tag);
      sink.putSized(bytes, 0, bytes.length);
    });
  }

  static Sections readFrom(ByteSource source, ObjectName manifest) {
    EnumMap<Section, byte[]> contents = new EnumMap<>(Section.class);
    for (int left = source.getCount(); left > 0; left--) {
      Section section = Section.withTag(source.getCount(), manifest);
      int length = source.getCount();
      int start = source.skip(length);
      contents.put(section, Arrays.copyOfRange(source.array(), start, start + length));
    }
    return new Sections(contents);
  }
}

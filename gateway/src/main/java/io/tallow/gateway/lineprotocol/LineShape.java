package io.tallow.gateway.lineprotocol;

import io.tallow.model.ColumnType;
import java.util.Arrays;

/** The names and types of a good line, by which later requests' lines are predicted. */
public final class LineShape {
  final Name[] names;
  final ColumnType[] types;
  final int tagCount;

  public LineShape(Line line) {
    names = new Name[line.count()];
    Arrays.setAll(names, slot -> line.name(slot).withoutNumber());
    types = Arrays.copyOf(line.types, line.count());
    tagCount = line.tagCount();
  }
}

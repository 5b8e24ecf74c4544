package io.tallow.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

/** One field of a generated table. A row's {@code position} picks the values of all its fields. */
public final class Field {
  // Odd and far from any multiple of a walk's length, so that fields of one kind differ.
  private static final long SPACING = 1_296_109;

  private final String name;
  private final Signal signal;
  private final long shift;
  private final byte[] lead;

  /** The field at {@code index} in its table. */
  public Field(int index, String name, Signal signal) {
    this.name = name;
    this.signal = signal;
    this.shift = index * SPACING;
    this.lead = ((index == 0 ? " " : ",") + name + "=").getBytes(UTF_8);
  }

  public String name() {
    return name;
  }

  public String definition() {
    return name + " " + signal.sqlType();
  }

  public double value(long position) {
    return signal.value(position + shift);
  }

  /** Appends the separator, the name and the value. */
  public void append(LineBuffer lines, long position) {
    appendValue(lines.append(lead), position);
  }

  public void appendValue(LineBuffer lines, long position) {
    signal.append(lines, position + shift);
  }

  public double sum(long position, int count) {
    return walk().sum(position + shift, count);
  }

  public double tolerance() {
    return walk().tolerance();
  }

  private Walk walk() {
    return switch (signal) {
      case Walk walk -> walk;
      case Counter _ -> throw new IllegalStateException("the counter " + name + " has no sums");
    };
  }
}

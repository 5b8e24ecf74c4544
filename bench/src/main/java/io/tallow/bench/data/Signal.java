package io.tallow.bench.data;

/**
 * An endless sequence of values of one kind of sensor. Every series of that kind reads it from its
 * own position onwards, so any value can be looked up without generating the ones before it.
 */
public sealed interface Signal permits Walk, Counter {
  double value(long position);

  /** Appends the value as line protocol. */
  void append(LineBuffer lines, long position);

  String sqlType();
}

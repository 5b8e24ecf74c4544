package io.tallow.check.promises.verdict;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Request.Read;
import io.tallow.check.promises.history.Request.Row;
import io.tallow.check.promises.history.Request.Write;
import java.util.List;
import java.util.Map;

/** Short ways to write down a history about one field of one row. */
final class Histories {
  private Histories() {}

  static History of(Event... events) {
    return new History(List.of(events));
  }

  static Call call(long start, long end, int status) {
    return new Call(start, end, 0, status, status == 503, "");
  }

  static Write write(long id, long start, long end, int status) {
    return write(id, call(start, end, status), false, Map.of());
  }

  static Write write(long id, Call call, boolean sweep, Map<Long, Long> epochs) {
    return new Write(call, id, sweep, Map.of("t", List.of(0)), List.of(0), List.of(0), epochs);
  }

  /** Write 0 stands for a missing row. */
  static Read read(long write, long start, long end) {
    return write == 0 ? read(start, end) : read(start, end, row(0, write));
  }

  static Read read(long start, long end, Row... rows) {
    return new Read(call(start, end, 200), false, "t", 0, 0, 8, Map.of(0, List.of(rows)));
  }

  static Row row(int row, long write) {
    return new Row(row, List.of(write, Row.NULL, Row.NULL));
  }
}

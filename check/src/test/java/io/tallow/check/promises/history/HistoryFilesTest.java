package io.tallow.check.promises.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.check.promises.history.Request.Row;
import io.tallow.check.promises.history.Request.ShapeRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFilesTest {
  @Test
  void everyKindOfEventIsReadBackAsRecorded(@TempDir Path folder) throws IOException {
    var call = new Call(1, 2, 0, 503, true, "no\nowner");
    var shape = new Shape("t", 1, List.of(new Shape.Column("a", 1)));
    List<Event> events =
        List.of(
            new Fault("kill", List.of("host-1"), List.of("disk-1"), 1, 2),
            new Event.Finding(1, Promise.RECOVERY, "died"),
            new Request.Write(
                call, 5, true, Map.of("t", List.of(1)), List.of(2), List.of(0), Map.of(7L, 2L)),
            new Request.Read(
                call, true, "t", 1, 0, 4, Map.of(1, List.of(new Row(2, List.of(5L, 0L, 0L))))),
            new Request.Owners(call, List.of(new Request.Owner(7, 2, "storage-1"))),
            new Request.Change(call, 0, "TRUNCATE t", 2, true, shape),
            new Request.ShapeWrite(call, 0, "t", 3, List.of(1), List.of("a")),
            new Request.ShapeRead(
                call,
                0,
                "t",
                List.of(1),
                0,
                List.of("a"),
                List.of(new ShapeRow(1, 3, Set.of("a")))),
            new Request.Upkeep(call, "flush"));
    Path file = folder.resolve(History.FILE_NAME);
    try (var recorder = new Recorder(file)) {
      events.forEach(recorder::add);
    }
    assertThat(History.read(file).events()).isEqualTo(events);
  }

  @Test
  void faultTimesAreUnixSecondsOrDates(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("faults"),
            "# comment\n\n1.5 1970-01-01T00:00:09Z power a b\n20 - destroy c\n");
    List<Fault> faults = FaultFile.read(file);
    assertThat(faults.getFirst())
        .isEqualTo(new Fault("power", List.of("a", "b"), List.of(), 1_500_000, 9_000_000));
    assertThat(faults.getLast().end()).isGreaterThan(RunClock.now());
  }

  @Test
  void aBadLineOfFaultTimesIsNamed(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("faults"), "1 2 kill a\nsoon 2 kill a\n");
    assertThatThrownBy(() -> FaultFile.read(file)).hasMessageContaining("line 2");
  }
}

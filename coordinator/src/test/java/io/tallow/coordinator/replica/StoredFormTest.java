package io.tallow.coordinator.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.MoveRegion;
import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.model.AlterAction;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.procedure.Event;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Submission;
import io.tallow.wire.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredFormTest {
  @Test
  void entriesAndSnapshotsSurviveEncoding() {
    var change = new SchemaChange.AlterTable("d", "t", List.of(new AlterAction.SetTtl(5)), false);
    Submission<Task> alter = SchemaChanges.submission(change);
    Task step = alter.firstStep();
    var procedure =
        new Procedure<>(
            1, 0, "alter", "d.t", "d", "k", alter.locks(), step, null, false, List.of());
    Entry entry =
        new Entry(
            Committed.FORMAT,
            1,
            7,
            List.of(new Change.DatabaseSet(new Database(1, "d", Database.Options.DEFAULT))),
            List.of(
                new Event.Submitted<>(procedure),
                new Event.Advanced<>(1, MoveRegion.of(3, null).firstStep(), null, 9),
                new Event.Aged<>()));

    assertThat(Codec.decode(Codec.encode(entry), Entry.class)).isEqualTo(entry);

    Committed committed = new Committed();
    assertThat(committed.apply(entry, _ -> {})).isTrue();
    assertThat(committed.apply(entry, _ -> {})).as("a repeated entry").isFalse();
    Committed.Snapshot snapshot = committed.snapshot();
    Committed restored = new Committed(Committed.Snapshot.decode(snapshot.encode()));
    assertThat(restored.snapshot()).isEqualTo(snapshot);
  }
}

package io.tallow.coordinator.procedures;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallow.coordinator.state.Change;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Step;
import io.tallow.procedure.Undo;
import io.tallow.wire.Codec;
import tools.jackson.databind.annotation.JsonTypeIdResolver;

/** A step of one of the coordinator's procedures. Each is listed in {@code steps.properties}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.CUSTOM, property = "@c")
@JsonTypeIdResolver(StepTags.class)
public interface Task extends Step<Task> {
  /** Only reads. A {@code TallowException} is the same as a failed outcome. */
  Outcome<Task, Change> run(Context context);

  /**
   * Runs instead while a step that interrupts service is suspended, and leads to one that does not.
   */
  default Outcome<Task, Change> pause(Context context) {
    return run(context);
  }

  /** Whether it comes after a commit, and cannot end until regions have stored something. */
  default boolean storesRows() {
    return false;
  }

  /** Whether it begins a procedure that does nothing but remove tables for good. */
  default boolean purges() {
    return false;
  }

  /** The record's name in snake case. */
  @Override
  default String name() {
    return StepNames.of(getClass());
  }

  @Override
  default long bytes() {
    return 3L * Codec.encode(this).length;
  }

  /** A step that has changed nothing, so that the procedure can simply be dropped. */
  interface First extends Task {
    @Override
    default Undo<Task> undo() {
      return new Undo.Nothing<>();
    }
  }

  /** A step before the commit point, after some changes. */
  interface Reversible extends Task {
    /** The step that takes those changes back. */
    Task rollback();

    @Override
    default Undo<Task> undo() {
      return new Undo.From<>(rollback());
    }
  }

  /** A step after the commit point, or of a rollback. It is tried until it succeeds. */
  interface Final extends Task {
    @Override
    default Undo<Task> undo() {
      return new Undo.Impossible<>();
    }
  }
}

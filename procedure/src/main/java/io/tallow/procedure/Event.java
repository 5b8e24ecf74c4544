package io.tallow.procedure;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to the {@link Ledger}. Replaying events runs no step's code. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Event<P extends Step<P>> {
  record Submitted<P extends Step<P>>(Procedure<P> procedure) implements Event<P> {}

  record Advanced<P extends Step<P>>(long id, P step, @Nullable Failure failure, long atMillis)
      implements Event<P> {}

  record Finished<P extends Step<P>>(
      long id, Status status, @Nullable Failure failure, long atMillis, long count)
      implements Event<P> {}

  record Suspended<P extends Step<P>>(long id, boolean suspended) implements Event<P> {}

  record HoldsSet<P extends Step<P>>(List<Hold> holds) implements Event<P> {}

  /** One more part of the results' lifetime has passed, by the leader's monotonic clock. */
  record Aged<P extends Step<P>>() implements Event<P> {}
}

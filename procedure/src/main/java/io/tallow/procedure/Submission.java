package io.tallow.procedure;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to run a procedure.
 *
 * @param type its kind, such as {@code alter_table}
 * @param subject what it acts on, for operators
 * @param tenant whose admission limit it counts against; the cluster's own work has none (S4)
 * @param key finds this procedure, and later its result, when the request is sent again
 */
public record Submission<P>(
    String type,
    String subject,
    @Nullable String tenant,
    @Nullable String key,
    List<Lock> locks,
    P firstStep) {

  /** Work of the cluster's own, which no limit or hold delays. */
  public static <P> Submission<P> system(String type, String subject, List<Lock> locks, P first) {
    return new Submission<>(type, subject, null, null, locks, first);
  }

  public Submission<P> withKey(@Nullable String newKey) {
    return new Submission<>(type, subject, tenant, newKey, locks, firstStep);
  }
}

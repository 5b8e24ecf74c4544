package io.tallow.procedure;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a finished procedure leaves behind for a while.
 *
 * @param generation the ledger's generation when it finished, which decides when this expires
 * @param count a number for its client, such as that of the rows which it changed
 */
public record Result(
    long id,
    String type,
    String subject,
    @Nullable String tenant,
    @Nullable String key,
    Status status,
    @Nullable Failure failure,
    List<StepStart> history,
    long finishedAtMillis,
    long generation,
    long count) {}

package io.tallow.coordinator.leader;

import java.util.Set;
import java.util.function.Consumer;

/**
 * An accepted loss whose salvage is due.
 *
 * @param goneDisks the disk nodes that the operator has stopped for good
 * @param refusal stops the coordinator, and tells the operator what is left to do
 */
public record Acceptance(long era, Set<String> goneDisks, Consumer<String> refusal) {}

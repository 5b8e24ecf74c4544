package io.tallow.procedure;

/** When a procedure reached a step, by the leader's wall clock. It is only ever displayed. */
public record StepStart(String step, long atMillis) {}

package io.tallow.wire.netty;

/** An answer to a monitoring request: an HTTP status and plain text. */
public record StatusPage(int status, String text) {}

/** Runs one node: its options, its identity, and the wiring of each role. */
@NullMarked
package io.tallow.cli.server;

import org.jspecify.annotations.NullMarked;

/** What nodes of several roles need: a way to the leader, answers to its probes, and timing. */
@NullMarked
package io.tallow.wire.node;

import org.jspecify.annotations.NullMarked;

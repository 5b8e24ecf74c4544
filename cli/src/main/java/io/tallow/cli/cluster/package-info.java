/** Starts, watches and stops the processes of many nodes on one machine. */
@NullMarked
package io.tallow.cli.cluster;

import org.jspecify.annotations.NullMarked;

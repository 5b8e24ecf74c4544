/** The {@code tallow} command, and what its subcommands share. */
@NullMarked
package io.tallow.cli;

import org.jspecify.annotations.NullMarked;

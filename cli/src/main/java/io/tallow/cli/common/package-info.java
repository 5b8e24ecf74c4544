/** What the commands share: output, units, logging and configuration files. */
@NullMarked
package io.tallow.cli.common;

import org.jspecify.annotations.NullMarked;

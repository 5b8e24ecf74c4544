/** The web console: its files, and the one listing that only it needs. */
@NullMarked
package io.tallow.gateway.console;

import org.jspecify.annotations.NullMarked;

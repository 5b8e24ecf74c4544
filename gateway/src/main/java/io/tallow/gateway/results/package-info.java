/** The formats in which HTTP clients get a statement's rows. */
@NullMarked
package io.tallow.gateway.results;

import org.jspecify.annotations.NullMarked;

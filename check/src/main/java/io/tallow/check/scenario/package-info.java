/** The scenarios of {@code tallow check}. */
@NullMarked
package io.tallow.check.scenario;

import org.jspecify.annotations.NullMarked;

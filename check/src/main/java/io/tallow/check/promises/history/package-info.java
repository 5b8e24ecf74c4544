/** The record of a run: every request, reply and fault, with its start and end. */
@NullMarked
package io.tallow.check.promises.history;

import org.jspecify.annotations.NullMarked;

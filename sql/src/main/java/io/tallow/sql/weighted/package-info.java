/**
 * Plans time-weighted aggregates, for the short list of shapes that docs/reference/queries.md
 * gives.
 *
 * <p>Such an aggregate holds a value across missing samples, and needs the samples next to its
 * range. So any test of a time that is not the range itself makes its result wrong. The list is
 * frozen: a new shape needs one plain rule that proves it right, and all others get a {@link
 * io.tallow.sql.weighted.Refusal}.
 */
@NullMarked
package io.tallow.sql.weighted;

import org.jspecify.annotations.NullMarked;

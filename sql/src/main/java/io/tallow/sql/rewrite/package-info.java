/** Changes a bound query into one that means the same and reads less, also while it runs. */
@NullMarked
package io.tallow.sql.rewrite;

import org.jspecify.annotations.NullMarked;

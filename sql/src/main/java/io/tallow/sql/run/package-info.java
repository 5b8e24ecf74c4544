/** Runs the part of a plan that is above the storage nodes, a page of columns at a time. */
@NullMarked
package io.tallow.sql.run;

import org.jspecify.annotations.NullMarked;

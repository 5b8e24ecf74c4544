/** Runs UPDATE, DELETE and upserts, as corrections of stored rows. */
@NullMarked
package io.tallow.sql.modify;

import org.jspecify.annotations.NullMarked;

/** Query plans, and the choice of what runs on storage nodes. */
@NullMarked
package io.tallow.sql.plan;

import org.jspecify.annotations.NullMarked;

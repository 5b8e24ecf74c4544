/** Describes a client's tables as PostgreSQL would, in pg_catalog and information_schema. */
@NullMarked
package io.tallow.sql.pgcatalog;

import org.jspecify.annotations.NullMarked;

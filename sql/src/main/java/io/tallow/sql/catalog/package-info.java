/** Finds tables, lists the catalog, and turns DDL into schema changes. */
@NullMarked
package io.tallow.sql.catalog;

import org.jspecify.annotations.NullMarked;

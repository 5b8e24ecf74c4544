/** Drives SQL through real clients, and compares its answers with PostgreSQL's. */
@NullMarked
package io.tallow.acceptance.sql;

import org.jspecify.annotations.NullMarked;

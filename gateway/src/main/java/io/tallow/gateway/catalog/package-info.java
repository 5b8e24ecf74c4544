/** A gateway's copy of the catalog and the routes, and the feed that keeps it current. */
@NullMarked
package io.tallow.gateway.catalog;

import org.jspecify.annotations.NullMarked;

/** The cluster as the SQL engine sees it, for one client at a time. */
@NullMarked
package io.tallow.gateway.query;

import org.jspecify.annotations.NullMarked;

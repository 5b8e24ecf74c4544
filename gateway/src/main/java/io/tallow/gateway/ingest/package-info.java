/** The one write path: plans rows against the catalog, makes what is missing, and stores them. */
@NullMarked
package io.tallow.gateway.ingest;

import org.jspecify.annotations.NullMarked;

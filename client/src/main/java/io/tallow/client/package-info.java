/** What programs outside a cluster share: an HTTP client, and tools for files and processes. */
@NullMarked
package io.tallow.client;

import org.jspecify.annotations.NullMarked;

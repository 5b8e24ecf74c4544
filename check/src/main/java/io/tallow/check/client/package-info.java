/** An outside view of Tallow: an HTTP client, and a handle on a cluster of local processes. */
@NullMarked
package io.tallow.check.client;

import org.jspecify.annotations.NullMarked;

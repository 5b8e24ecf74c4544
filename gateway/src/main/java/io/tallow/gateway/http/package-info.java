/**
 * The HTTP server: connections, limits, credentials and replies. It knows no particular endpoint.
 */
@NullMarked
package io.tallow.gateway.http;

import org.jspecify.annotations.NullMarked;

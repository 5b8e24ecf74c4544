/** Who a client is, and what it may do. */
@NullMarked
package io.tallow.gateway.security;

import org.jspecify.annotations.NullMarked;

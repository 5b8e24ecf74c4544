/** The role that clients talk to: it parses, plans, routes, retries and merges. */
@NullMarked
package io.tallow.gateway;

import org.jspecify.annotations.NullMarked;

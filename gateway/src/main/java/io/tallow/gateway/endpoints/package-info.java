/** What the HTTP server offers: writes, SQL, and operators' commands. */
@NullMarked
package io.tallow.gateway.endpoints;

import org.jspecify.annotations.NullMarked;

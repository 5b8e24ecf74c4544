/** What clients' connections hold in either protocol, and whom that is charged to. */
@NullMarked
package io.tallow.gateway.connection;

import org.jspecify.annotations.NullMarked;

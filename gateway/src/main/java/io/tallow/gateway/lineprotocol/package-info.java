/** Reads InfluxDB line protocol. */
@NullMarked
package io.tallow.gateway.lineprotocol;

import org.jspecify.annotations.NullMarked;

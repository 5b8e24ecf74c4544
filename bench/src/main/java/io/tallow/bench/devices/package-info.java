/** The load of many devices that each send their own small request. */
@NullMarked
package io.tallow.bench.devices;

import org.jspecify.annotations.NullMarked;

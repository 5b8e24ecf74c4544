/** InfluxQL as it is written, and its parser. */
@NullMarked
package io.tallow.influxql.syntax;

import org.jspecify.annotations.NullMarked;

/** Encodes sorted rows as InfluxDB's series. */
@NullMarked
package io.tallow.influxql.reply;

import org.jspecify.annotations.NullMarked;

/** Answers InfluxQL: {@link io.tallow.influxql.InfluxQl} is the way in. */
@NullMarked
package io.tallow.influxql;

import org.jspecify.annotations.NullMarked;

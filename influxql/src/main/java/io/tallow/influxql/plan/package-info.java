/** Translates statements into the steps that SQL's queries run by. It reads no rows itself. */
@NullMarked
package io.tallow.influxql.plan;

import org.jspecify.annotations.NullMarked;

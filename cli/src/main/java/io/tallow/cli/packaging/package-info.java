/** Steps of the build that do ahead of time what every starting JVM would otherwise do. */
@NullMarked
package io.tallow.cli.packaging;

import org.jspecify.annotations.NullMarked;

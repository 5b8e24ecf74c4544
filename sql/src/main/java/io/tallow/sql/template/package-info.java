/** Plans each shape of query once. See {@link io.tallow.sql.template.Templates}. */
@NullMarked
package io.tallow.sql.template;

import org.jspecify.annotations.NullMarked;

/** Commands for the operators of a running cluster. */
@NullMarked
package io.tallow.cli.admin;

import org.jspecify.annotations.NullMarked;

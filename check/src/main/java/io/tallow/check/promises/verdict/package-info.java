/** The separate pass that checks a recorded history against each promise. */
@NullMarked
package io.tallow.check.promises.verdict;

import org.jspecify.annotations.NullMarked;

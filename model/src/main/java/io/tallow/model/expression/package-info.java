/** Typed expressions and their one evaluator, shared by storage nodes and gateways. */
@NullMarked
package io.tallow.model.expression;

import org.jspecify.annotations.NullMarked;

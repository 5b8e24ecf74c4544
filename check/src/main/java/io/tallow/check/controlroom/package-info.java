/** Random questions of a control room, and a plain model that knows their answers. */
@NullMarked
package io.tallow.check.controlroom;

import org.jspecify.annotations.NullMarked;

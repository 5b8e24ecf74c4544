# The recipe for swapping tables preferred defaults

**Found by** a model-run outside check of clients' histories.

**How it showed.** A row that was corrected between the swap and the copy ended with defaults in its other fields.

**Cause.** The row was new in the new table, so it got the defaults, and `coalesce` kept them. Each statement did what it should.

**Fix.** The recipe sets defaults and `NOT NULL` after the copy.

**Test.** None is new. `SwapRecipeTest` runs the recipe, whose new table has no defaults.

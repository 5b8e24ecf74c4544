# The recipe for swapping tables forgot materialized views

**Found** by a model's reading, while turning the manual's recipes into tests.

**Cause.** A view follows its table's new name. It thus counted no write after the swap, and stood in the way of the last step. `CASCADE` would have deleted the only record of the expired rows.

**Fix.** The recipe saves the view's buckets in a table, and makes the view again.

**Test.** `SwapRecipeTest`.

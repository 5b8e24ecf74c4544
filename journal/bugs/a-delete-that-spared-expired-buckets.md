# A DELETE that spared expired buckets

A `DELETE` by tags and time removes the expired buckets that it covers whole. The first version knew such a statement by its plan having no row filter.
But `time::date = ...` and an `OR` of ranges are row filters too, and a statement with `RETURNING` or in a block is sent as a list of live rows. All of these silently left the buckets.
The model test and the simulator drew only plain ranges. Testing from outside found it.

The owner now takes any condition on tags and time apart into series and ranges. What cannot be taken apart is refused, and so is a list that would reach expired times.

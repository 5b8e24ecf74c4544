# A timestamp that was built from parts lost its zone

**Found by** a model-run outside test of [the fix before](a-date-from-parts-lost-its-zone.md). Release 0.6.0 was wrong too.

**Showed.** `to_char(paris, 'YYYY-MM-DD')::timestamp` and `DATE '2025-01-01' + day_of_year` weighed 24 hours on a day of 23.

**Cause.** Only a date without any date among its operands was traced to its parts.

**Fix.** Any time or date whose varying operands are all texts or numbers lies in the zone of the readings that gave them. An instant, as from `to_timestamp`, is real if it was read in that same zone. Otherwise it is refused, as other functions of a local time are: its distances are not the time that passed, and an epoch does not say how to undo it.

**Tests.** `TimeWeightedTest.anInstantThatIsBuiltInTheZoneOfItsPartsIsReal`, `anInstantThatIsBuiltFromTheReadingsOfAnotherZoneIsRefused`, and three more days among its dates.

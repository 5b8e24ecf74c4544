# Half an emoji broke the list of alarms

**Found** by a model-run outside test. `system.alerts` answered 500 while one alert's error quoted a text with an emoji.

**Cause.** Five places cut texts by UTF-16 units, and no reply can encode half a pair.

**Fix.** They all use `Excerpts`, which cuts between characters.

**Test.** `AlertsTest.anErrorThatQuotesAnEmojiIsCutBetweenCharacters`.

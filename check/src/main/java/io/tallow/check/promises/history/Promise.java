package io.tallow.check.promises.history;

/** What a violation breaks. docs/reference/guarantees.md states each in full. */
public enum Promise {
  DURABLE_WRITES("1. Every later query returns an acknowledged write"),
  ATOMIC_SCHEMA("2. A schema change applies wholly or not at all"),
  SINGLE_WRITER("3. A region has one accepting writer"),
  RECOVERY("4. Service resumes within 30 s, with retryable errors until then"),
  ONE_EFFECT("An INSERT that is sent again under its key takes effect once"),
  CORRECTIONS("A DELETE or an UPDATE takes effect once, everywhere, and on no later row"),
  ROLLUPS("A rollup equals its query over all acknowledged rows"),
  DECLARATIONS(
      "A unique value has one row, a required field has a value, and a default overwrites no given value"),
  LOCKS("No change made under a lock follows a change of the next holder"),
  SCENARIO("The scenario's own conditions hold");

  private final String title;

  Promise(String title) {
    this.title = title;
  }

  public String title() {
    return title;
  }
}

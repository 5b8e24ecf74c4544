# Quotas that counted what was refused, or what an older quota took

**Found by** a model-run outside test of tenants.

**How it showed.** An `INSERT` past `max_series` stored nothing, and then every new series got a final 400. After one large write under a low `max_samples_per_second`, raising it did not end the 503s.

**Cause.** A series counted from when its row was encoded. A database's debt was kept as a time, worked out at the old rate.

**Fix.** An `INSERT` that is refused gives its new series back. A debt counts only under the rate that it was made at.

**Tests.** All three cases of `QuotasTest` failed before the fix.

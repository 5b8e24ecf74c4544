# A tenant stayed paced for good

**Found** by an outside test. One burst of eight queries, at the time when another tenant's writes grew, left a steady load with 503s for five queries in six.

**Cause.** Small requests' usual time was learned only while nobody was paced. After a lasting rise the pace stayed at a tenth of a core, and the queries that waited kept their tenant greedy.

**Fix.** The pace starts at twice the heavy queries that were carried before, and up to half a core of that is its floor. An outside test showed that without this cap, two heavy queries at once earned a tenant a later flood. If small requests are slow at that floor for three seconds, also between heavy queries, that becomes their usual time.

Taking one such second failed: the burst that starts the pacing set the usual time to 178 ms in place of 2, and the pace opened for 20 s.

**Test.** `LoadMixTest`.

# An archivist whose uploads hung stayed in office

**Found** earlier, and listed as a known issue without a test. The lag grew, and no other coordinator took over.

**Cause.** An archivist told a folder that hangs from a large transfer by a small listing. Where only uploads hang, that listing answers.

**Fix.** The archivist gives way once its own uploads have taken 30 s. Its limit then doubles, so that a link which is merely slow still ends a round. A chain's first round, which is the largest, sets the limit back to twice its own time, or 30 s.

| Option | Why not |
|---|---|
| Probe with a small upload | It passes on a path that loses only large packets. |
| A fixed limit | With a large catalog on a slow link, no coordinator would ever end a round. |
| Limit every step | Storage nodes may copy for hours, and are already replaced one by one. |

**Test.** `ArchiveFoldersTest.anArchivistWhoseUploadsHangIsReplaced`, for a round's file and for its marker.

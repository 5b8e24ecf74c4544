# A hung listing named no folder

**Found** beside [the 500 of a restore from a silent bucket](a-restore-from-a-silent-bucket-answered-500.md).

**How it showed.** `tallow backups` on a folder that hangs got a 503 with "no coordinator answered in time", though the coordinators were well. A `restore --all` without a moment begins with the same listing.

**Cause.** The leader waited for the folder without a limit, so the gateway gave up first, after 25 s.

**Fix.** The leader gives up after 23 s, with a 503 that names the folder.

**Test.** `SilentFolderTest.soDoesAListing` failed before the fix.

# A coordinator could not start on a full disk

**Known** from the project's own docs. With no byte free it exited at each start, so the `DROP` that would free the space could not run.

**Cause.** Ratis writes as it starts, and any change must be written too. No start without room could have helped.

**Fix.** A coordinator holds 16 MB in a file, and deletes it when it starts with less than that free. Disk nodes stop far earlier, so they do not take the room.

**What stays.** Another program that goes on writing can take those 16 MB too, and a folder that never had 48 MB free has none.

**Test.** `FullDiskStartTest`.

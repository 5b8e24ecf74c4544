# Incremental backups share one folder

**Problem.** Every backup copied every object, though objects are immutable and most are days old.

| Option | Why not |
|---|---|
| A new folder that refers to the one before | Deleting last month's folder would silently ruin last night's |
| A new folder of hard links, or of copies made by S3 itself | Independent, but S3 would store everything again each night |
| **One folder with numbered headers** | Chosen. A copy already skipped the objects that a folder has, for its retries. |

These were weighed, not measured.

**What could spoil an earlier backup.**

- An object is known by region id and name, and another cluster has other bytes under the same ones. A header therefore names its cluster, and a folder takes no backup of another.
- A failed backup used to delete the folder's data. One that adds to a folder leaves a different mark, and only the first backup's mark allows that.
- Deleting "whatever no header names" would take the objects of a backup that is running, if a deposed leader did it late. Pruning deletes only what an expired header names and no kept one does. The price is that the
  objects of a failed backup stay if no later one uses them.

**One procedure for a whole cluster.** Region ids are unique across databases, so one folder and one header hold them all. A restore must lock its databases before it has read their names, so the gateway lists the backup first and the
procedure checks that list.

**S3.** Amazon's SDK with its plain HTTP client, since its Netty client would tie us to its Netty release. Keys and address come from each node's environment. In a request they would be stored in Raft, and shown with the procedure.

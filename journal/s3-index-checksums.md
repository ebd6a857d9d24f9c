# Checksums in the S3 index

**Problem.** One flipped bit in the database gave `200` with wrong bytes. SQLite's pages have no checksum, and PostgreSQL's have none by default.

## Rows

| Option | Why not, or why |
| --- | --- |
| Verify inline bytes against the object's MD5 | Covers neither names, extents' IDs, headers nor policies |
| One checksum of the whole row | A listing would have to read the content, which can have 1.4 MB |
| **A running CRC-32C after the key, the summary and the content** | Chosen. Each read verifies the prefix that it returns, for 12 bytes a row |
| A chain in which each row names the next key | Would also prove absence after a row is lost, but each insertion would write two rows |

A checksum does not help a lookup that misses its row because the key has flipped. But a binary search that one damaged key misleads ends beside that key.
So the statement that finds nothing also returns both adjacent keys, and a range returns the keys beyond its ends.

A test that flips bits in the file refuted two first attempts. The search for the key after an empty range used `>` where the scan used `>=`, took another path, and missed the damaged key.
And SQLite's skip scan looked each key up again, so a key that had flipped into another existing one found that row, with a valid checksum.

## Other tables

The head's state and the pending batch would be journaled with their damage, so they start with a checksum. Its first byte is invalid MessagePack, which also fences a running gateway of release 0.5.0.
Reference counts change by additions in SQL, which a checksum column would prevent. One reference therefore counts as 0x5bd1e995, and a flipped count never reaches 0.

**Not covered:** damage to the structure of pages, such as a pointer from an index to its row, and PostgreSQL's copy of a key in its index during a scan. A checkpoint and `fsck` find a missing row, because they compare the rows with the journal.

## Migration

One transaction copies the rows, so a crash leaves schema 1. At first every command migrated too. An independent test showed that the weekly `fsck` could then stop all gateways between the package's upgrade and their restart, so only a gateway migrates.

## Cost

Three runs each of `go test -tags external ./internal/s3/index -run NONE -bench 'SQLite|PostgreSQL' -benchtime 1x -names 30000`, on three cores of a busy machine, first of release 0.5.0 and then of the new code.
That includes [the comparison with the journal](s3-index-histories.md), which slows checkpoints and rebuilds, and the limit on the rows that a batch loads.

| Per second | SQLite, 0.5.0 | SQLite, after | PostgreSQL, 0.5.0 | PostgreSQL, after |
| --- | --- | --- | --- | --- |
| Writes | 9,960 to 11,521 | 8,223 to 9,389 | 8,240 to 9,274 | 7,813 to 8,380 |
| Uncached lookups, one at a time | 16,225 to 18,803 | 7,586 to 8,835 | 4,674 to 5,431 | 3,348 to 3,785 |
| Listed keys | 126,985 to 167,538 | 112,015 to 139,729 | 192,076 to 223,619 | 142,649 to 172,602 |
| Names in a checkpoint | 71,664 to 79,498 | 38,576 to 47,292 | 66,665 to 81,585 | 40,922 to 48,679 |
| Rebuilt names | 65,858 to 83,225 | 35,807 to 46,464 | 30,328 to 46,244 | 27,634 to 33,522 |

Cached lookups run the same code as before. A second statement for the adjacent keys would spare the lookups that find their row, and would add a round trip to the primary to each `404`.

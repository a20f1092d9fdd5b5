# A dropped source leaves a tombstone

**Problem ([R43](bugs/R43-dropped-source-leaves-slot.md)).** Only the thread that had run a source knew its options after `DROP SOURCE`. If that gateway was down or stopped, the slot stayed and could fill the upstream's disk.

| Option, by reasoning | Verdict |
|---|---|
| `DROP SOURCE` waits for the upstream, like `DROP SUBSCRIPTION` | A source is often dropped because its upstream is gone, and `DROP TABLE ... CASCADE` must stay atomic. |
| A flag on the source itself | Every check of whether a source exists (fencing, releasing its tables, refusing its segments) would have to learn the flag, and its name would stay taken. |
| A separate list in the catalog | It needs a format, leases, a status, and statements to correct or remove an entry. |
| **A new connector with the same options and no tables** | Chosen. The old id is dropped as before, and leases, retries, status, `ALTER` and `DROP` already exist. |

`SlotRemover` fences the old source, ends its sessions, waits for their exit, drops the slots, and drops the tombstone. A session creates a slot only after a transaction that is saved while it is open, so none can appear later.
A source that has saved nothing has never had a slot; its tombstone goes even if it cannot connect, so a mistyped host leaves nothing to clean up.

This deletes the retry's guesses about whether a slot belongs to another cluster (generation bounds, and waiting out `wal_sender_timeout`).

**Cost.** The slot goes about a second later than before, and the catalog changes once more. The encrypted password stays until then.

# R544: A standby reports success for conditional DDL

**Found by** an independent model-run test of standbys and archives.

**How it shows.** `DROP TABLE IF EXISTS` of a table that the primary had just created succeeded on a standby, without effect.

**Cause.** Only the sequencers refused DDL, and a statement that changes nothing never reaches them.

**Fix.** A session refuses all DDL on a standby, and the drop of any snapshot that is not the standby's own.

**Tests.** `StandbyIT`, in `assertRefusesWrites`.

# S14: DDL after a REVOKE gave the access back

**Found by** an independent model-run test of the gateway's recent fixes. After `REVOKE READ` and then `DROP TABLE` or `CREATE OR REPLACE VIEW`, an open cursor and a new query in an open block returned all rows.

**Cause.** A drop removes a relation's grants, so a read of a dropped relation was authorized by its statement's old catalog.

**Fix.** The catalog counts each user's revocations, including the loss of superuser status. The old grants apply only while that count is unchanged. Two catalogs' grants
could not show this if one transaction revokes and drops, if the drop comes first, or if a gateway skips versions.

**Cost.** An unrelated `REVOKE` from the same user also ends its open reads of dropped relations, unless it has `READ ON ALL TABLES`. A user's entry in catalog format 4 has an optional last field.

**Tests.** `DroppedRelationReadTest.keepsABlocksAccessToADroppedViewUntilARevocation` and `RevocationTest.refusesACursorOnADroppedViewAfterARevocation`.

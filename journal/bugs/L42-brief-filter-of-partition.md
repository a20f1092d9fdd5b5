# L42: a brief row filter on the mirrored partition lost changes

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** A partition was published through its root, without `publish_via_partition_root`. It was added to the publication with a row filter and removed again around a transfer. The mirror kept the credit without the debit.

**Cause.** PostgreSQL applies a partition's own filter even if its root is published too. [L34](L34-filtered-root-loses-rows.md)'s fix looked for deleted memberships of ancestors only, and only under that option.

**Fix.** For a partition that the publication does not name, the source also looks for a deleted membership of its own.

A similar case turned up during the fix: the root was published through its schema, the partition was in another one, and the root left its schema briefly. The stream then omitted the partition's changes until it reconnected.
The version of such an ancestor's dependency on its schema is now part of the saved bindings, so the move causes a snapshot.

**Cost.** Such a partition costs one query and five round trips in each verification. One whose root is published through another schema takes a snapshot after the upgrade.

**Tests.** In `TransientMembershipTest`: `copiesRowsThatABriefFilterOfThePartitionHasSuppressed` and `copiesARowThatWasWrittenWhileTheRootWasInAnotherSchema`.

**Superseded.** The source now [refuses a table that is a partition](../postgresql-source-signature.md), and no longer looks for deleted memberships.

# W82: a mirror kept an attribute that was added and dropped

**Found by** an independent model-run test of the connectors.

**How it showed.** `ALTER TYPE ... ADD ATTRIBUTE`, an insert and `DROP ATTRIBUTE` ran between two reads of the catalog. The mirror kept `(1,2,3)` for `(1,2)`.

**Cause.** The description of a composite type omitted dropped attributes, so it was the same before and after.

**Fix.** It has their negated numbers.

**Cost.** A source whose composite types have dropped attributes takes one snapshot at the upgrade, which also repairs such values.

**Test.** `RevertedSchemaChangeTest.removesADroppedAttributeOfACompositeType`.

**Check of the latest fix.** An independent model-run test on real processes saw one snapshot at the upgrade for a composite type with a dropped attribute, and the right rows after a crash of the upstream.

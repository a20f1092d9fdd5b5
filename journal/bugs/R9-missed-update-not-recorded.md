# R9: an update of an absent key was missing from lockstep.missed_updates

**Found by** an independent model-run test of SQL transactions.

**Symptom.** No row appeared for a key that was too long for its `varchar`, had too many digits for its `numeric`, or was written `7.0` for a
`bigint`.

**Cause.** Such a statement became a scan, which names no key.

**Fix.** The binder looks through casts that widen the key. A key beyond the column's length or range is logged as an update by a rule, whose key the
validator checks against the type without its bounds. Only SQL can produce that kind of change. A number with more decimal places than the key has,
such as 7.5 for a `bigint`, has no encoding as a key. It is logged as NULL, which matches no row, and the rule's predicate carries the number for the report.

**Test.** `MissedKeyTest`.

# R102: February 29 of a leap year BC is refused

**Found by** an independent model-run test on real clusters.

**How it showed.** `date '0001-02-29 BC'` gets `22008`, and a mirror has an error in such a cell.

**Cause.** `IsoDateTimeParser` validates the day for a year AD before it sees the suffix.

**Fix.** Constants, parameters, files and connectors pass such a text to the general parser. The `Cast` node keeps its result, because the logged writes of earlier releases replay with it. The input check
that the binder puts below every cast, and that no earlier release logged, respells the text so that the cast accepts it.

**Cost.** A cast from text to a date, timestamp or interval copies the text twice more.

**Tests.** `ScriptTest` with `leap-days-bc.sql`, and `LeapDayInputTest`.

**Check of the latest fix.** An independent model-run test on real clusters compared 30 spellings as constants, casts, parameters and assignments with PostgreSQL 18, and found no difference.

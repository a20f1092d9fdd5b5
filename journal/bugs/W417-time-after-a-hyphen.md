# W417: `20270104-09:15:00` was stored as midnight

**Found by** an independent model-run test of a treasury desk's week.

**How it showed.** A `COPY` of FIX timestamps succeeded, and every time before 16:00 became midnight.

**Cause.** The time is optional, so `-09:15:00` matched as an offset, which a `timestamp` ignores. `T13` matched as the name of a zone.

**Fix.** Such a text is refused with a message that names the ambiguity. Reading it as a time was rejected: XML writes a date with an offset in the same way. A `date` still accepts it, since both readings agree. The cast from text keeps its results for logged writes, so new casts call `CHECK_TIME_INPUT` first, as for W40.

**Cost.** A timestamp in another form than ISO 8601 is matched twice. The upgrade rebuilds the views that cast a text to a timestamp.

**Test.** `TextInputTest.rejectsATimeThatWouldBeTakenForAZone`.

# R81: a date parameter skipped the check of its spelling

**Found by** an independent model-run test of [T3](T3-scalar-comparison-tolerance.md)'s fix.

**How it showed.** `INSERT ... VALUES ($1)` stored the text parameter `13/02/2024` as 13 February, although the same literal gets `22008`, as both do in PostgreSQL.

**Cause.** The extended protocol parsed a parameter as `COPY` parses a field.

**Fix.** A text parameter of a date or timestamp type gets the check of a literal.

**Cost.** One string and one short match for each such parameter.

**Test.** `ParameterTypesTest.rejectsADateThatIsInvalidAsALiteral`.

# W1202: a repeated rewrite read the settings of its `COMMIT`

**Found by** an independent model-run test of the SQL fixes. The fix of H200 caused it, before any release.

**How it showed.** With `USING current_setting('application_name')`, a later `SET` and a concurrent write, all rows got the later value.

**Cause.** A DDL statement kept only its time zone for a later binding.

**Fix.** It keeps all settings.

**Test.** `TableRewriteTest.repeatsARewriteWithTheSettingsOfItsStatement`.

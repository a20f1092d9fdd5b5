# R46: AS OF was refused before a view's rebuild

**Found by** an independent model-run test of client histories. A view was in error while another `CREATE` moved it, and a read as of a few seconds earlier got `timestamp_compacted`.

**Cause.** A rebuild gives the view a new creation version, which is all that tells a gateway whether the view had rows at a timestamp.

**Not fixed, and not attempted.** The catalog would have to keep the earlier creation versions, and after a restore the rows cannot be reconstructed, because no delta leads across a rebuild. The message now names the rebuild.

**Test.** `DroppedRelationReadTest.readsAViewThatWasRebuiltInALaterError` is expected to fail.

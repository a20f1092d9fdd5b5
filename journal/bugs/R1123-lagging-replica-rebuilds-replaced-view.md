# R1123: a lagging replica with a smaller heap had replaced views rebuilt

**Found by** an independent model-run test of the fixes for replacements, as a lead, before any release.

**Symptom.** A replica that was paused during a `CREATE OR REPLACE` later found the delta too large for its heap. The view was rebuilt and its feeds ended, although the peer had published that delta.

**Cause.** One mark meant both that the gateways rebuild a view and that no peer can refute the failure. The latter holds only for a worker with other semantics.

**Fix.** A proposal says whether semantics are its cause. Any other rebuild is rejected once a peer has finished its timestamp, and the proposer restores a later checkpoint, as at any limit.
It still awaits no peer, so a smaller replica that keeps up fails the prepared plan, and the statement gets an error.

**Test.** `LaggingReplacementTest`.

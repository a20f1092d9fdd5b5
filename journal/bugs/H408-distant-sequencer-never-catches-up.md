# H408: A distant sequencer never catches up under single-row commits

**Found by** an independent model-run test of durability.

**How it shows.** A restarted sequencer 45 ms away was still not `caught_up` after 90 s at about 200 timestamps a second.

**Cause.** MicroRaft fetches one chunk of a snapshot in each round trip, and starts again at the leader's next snapshot. A chunk was 256 records or producers.

**Fix.** MicroRaft sees pages of about 2 MB, which share the chunks' arrays; the files are unchanged. A batch of entries has up to 256 instead of 64, since 64 in 45 ms barely exceeds the leader's highest rate.

**Tests.** `DistantSequencerTest`.

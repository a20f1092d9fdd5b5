# L47: the Java client dropped a short text's trailing U+0000

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** An insert with the key `"ann\0"` was acknowledged, and replaced the row of `ann`.

**Cause.** A text of up to 7 bytes is stored in a word that is padded with zeros. The check for zero bytes saw only that word.

**Fix.** `ChangeDraft.putValue` refuses a trailing zero before it builds the word. The other interfaces already checked their input's bytes. Rows that were replaced stay as they are.

**Test.** `JavaClientTest.refusesAShortTextThatEndsInAZeroCharacter`.

**Checked** by an independent model-run test on real processes: the Java client was refused a zero character at the start, middle or end of a key, value or deleted key, and in queries, statements and feed filters, and no row changed.

# L14: the Java client stores `?` for an unpaired surrogate

**Found by** an independent model-run test of the clients.

**How it showed.** Two keys that `substring` had cut inside different emoji were both acknowledged, and left one row, `Shop ?`.

**Cause.** `String.getBytes` replaces what it cannot encode. The same happened to SQL texts, feed filters and producer ids in the client, and to `\ud83d` in
the JSON of `/v1/sql` and `/v1/query`.

**Fix.** `Utf8Text.checkEncodable` refuses such a string with `invalid_text_representation` at each of these entries, as `/v1/transactions` already did.
`TextWords.fromString` is unchanged, because logged writes replay through it.

**Cost.** One more pass over each string. Rows that were merged cannot be recovered.

**Test.** `TextValuesTest.refusesAnUnpairedSurrogate`.

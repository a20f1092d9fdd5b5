# W956: a block's query went below a timestamp that its own feed had delivered

**Found by** an independent model-run test of the fix of W835.

**How it showed.** A query gave 100, a `FETCH` from a `SUBSCRIBE` cursor 150, and the next query 100 again.

**Cause.** Only a block's first query considered what the connection had seen.

**Fix.** The later query gets `40001`. Advancing the block's timestamp instead would break the promise that its queries agree, on which the checks of its copies and locks rely.

**Cost.** A loop that looks rows up between its fetches needs a second connection. It used to get the rows of its first lookup, until that timestamp expired.

**Test.** `QueryBesideFeedTest`.

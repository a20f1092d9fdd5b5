# R210: a small read is refused after a stall

**How it showed.** `ExpensiveSqlIT` failed once on a busy machine: the steady reader got "the read waited for over expiryMillis=3000". Its third seed stalls the steps
for 3.8 s even on an idle machine, in build 2bbc5462 too.

**Cause.** Reads expire so that a backlog of them clears. But the deadline also ran while a read waited for its own timestamp, and it applied to a queue of any length.
A stall followed by three quick steps was enough to refuse a read that nothing had passed over. This is from reading the code; the failure did not recur by hand.

**Fix.** The deadline starts when the read is queued, and the last 16 reads of a shard never expire.

**Tests.** `ReadBacklogTest`, and `ExpensiveSqlIT` unchanged.

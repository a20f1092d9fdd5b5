# H36: `cluster drain` accepted the last live worker, and never returned

**Found by** an independent model-run test of the fix of H27.

**How it showed.** One of two workers was killed. The drain of the other began, and could neither end nor be undone.

**Cause.** The check for the last worker counted an unresponsive one as remaining, and ran only before the drain began.

**Fix.** Only responsive workers count, at each poll. So the command also fails if the others die or are drained meanwhile, as by two concurrent commands. The worker then keeps serving as
`draining` until another is added.

**Cost.** A refusal takes 10 s, in which workers may report to a new leader.

**Test.** `LastWorkerDrainIT`.

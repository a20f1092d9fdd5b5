# R97: a statement within the nesting limit got 54000

**Found by** an independent model-run test of the gateway, as a lead: 138 nested `greatest` calls were "nested too deeply", and a view that had been created could not be read.

**Cause.** The stack had room. A statement yields its virtual thread after each time slice, and G1 throws `StackOverflowError` instead of storing a stack of half a region or more,
which is 512 KiB for heaps up to 2 GiB. So the outcome depended on where a slice ended, and on the frame sizes of the compiled code.

**Fix.** `Waiter` continues without yielding or sleeping. The slice stays charged to the user. After 250 such slices in a row the statement fails as before, so it cannot keep a carrier thread.

A larger `-Xss` changed nothing. Larger regions would remove the cause, but also change how small heaps store large arrays.

**Cost.** A deep statement may keep a carrier for 250 slices of at least 2 ms.

**Test.** `DeepStackTest`.

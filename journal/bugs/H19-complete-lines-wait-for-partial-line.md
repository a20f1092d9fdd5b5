# H19: a buffered upload's complete lines are not saved

**Found by** an independent model-run test of the clients.

**How it showed.** A producer wrote lines in blocks of 4,096 bytes. After 20 s none of its 611 complete lines was saved or answered.

**Cause.** `TransactionUpload` sent its lines only when the input ended exactly at a line feed, or a segment was full.

**Fix.** After each line it sends what it has, unless the whole next line has arrived. Sending from inside the blocking read would not work: building a segment invalidates
the values of the change that is being parsed.

**Cost.** A second search for each line feed, and smaller segments when the parser is faster than the network.

**Test.** `HttpProducerTest.savesCompleteLinesWhileTheInputEndsInsideALine`.

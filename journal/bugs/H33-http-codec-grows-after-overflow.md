# H33: an HTTP connection kept using memory after its input had overflowed

**Found by** an independent model-run test of the gateway's fixes, as a lead; it saw no crash.

**Symptom.** 200 anonymous connections that pipelined requests grew the live heap by 68 MB in 30 seconds, outside any budget.

**Cause.** After an overflow the inbox keeps reading, so that the client can finish its upload and read the refusal. The codec still decoded that
input, and retains an entry for each request until its response.

**Fix.** After an overflow, bytes are discarded before the codec.

**Cost.** None.

**Test.** `HttpInboxTest.decodesNoRequestAfterAnOverflow`.

# R18: an upload of 11 minutes gets a retryable `timeout`

**Found by** an independent model-run test of network faults.

**How it showed.** An HTTP transaction that took 11 minutes to upload got 503 `timeout`. The limits promise `limit_exceeded`, and a retry at the same pace fails again.

**Cause.** The sequencers refuse an entry whose first chunk has expired. `IngestStream` reported that as a timeout, whether the upload or an outage had taken the time.

**Fix.** If 10 minutes lie between the first and the last chunk, the code is `limit_exceeded`. A Java producer and a source still get the retryable code, because they send the
transaction again by themselves, at full speed.

**Test.** `SlowUploadTest`.

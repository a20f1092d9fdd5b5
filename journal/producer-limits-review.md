# Documented limits of producers: which are bugs

A model-run review listed four documented limits of producers as possibly broken promises. Each was checked against the contract.

| Limit | Decision |
|---|---|
| Only the last 4,096 fences are kept | A bug: [W11](bugs/W11-refused-transaction-applies-later.md). |
| Uploads are disconnected when too much input waits | A bug: [R1](bugs/R1-refusal-is-reset.md). `HttpInboxTest` shows the refusal that replaces it. |
| An instance that lost its replies and was succeeded gets `OUTCOME_UNKNOWN`; so does one whose user is dropped; 401 says nothing about earlier attempts | Kept. The code means "possibly applied", which is true, and a caller without credentials must not learn a producer's state. See [L3](bugs/L3-superseded-producer-acknowledged.md). |
| Producer ids never expire, and two users can fill the cluster's 200,000 | Kept. Expiring an id would let a late retry apply twice. Existing ids keep working, a new one gets a clear refusal, and a superuser can retire any user's ids. |

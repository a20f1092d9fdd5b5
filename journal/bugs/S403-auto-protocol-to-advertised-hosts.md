# S403: Kafka's `auto` connects without TLS to advertised hosts

**Found by** an independent model-run audit of the documented caveats, by reading.

**How it showed.** It was not run. With loopback `bootstrap_servers`, sources and sinks used plaintext for whatever hosts the brokers advertised.

**Cause.** The protocol was chosen from the bootstrap servers alone.

**Fix.** `AdvertisedHosts` asks a bootstrap server for the brokers before any other client exists, and refuses a host that is not loopback. Each later description of a topic is checked too.

**What remains (S930).** Kafka's clients have no hook for their connections. If such a broker joins while a connector runs, it can get metadata requests, and a sink's records for a few seconds once it leads a partition.

**Test.** `AdvertisedHostsTest`, in which `connectsToNoOtherHostThatIsAdvertisedLater` is the expected failure.

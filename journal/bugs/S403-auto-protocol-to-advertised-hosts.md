# S403: Kafka's `auto` connects without TLS to advertised hosts

**Found by** an independent model-run audit of the documented caveats, by reading.

**How it showed.** It was not run. With loopback `bootstrap_servers`, sources and sinks used plaintext for whatever hosts the brokers advertised.

**Cause.** The protocol was chosen from the bootstrap servers alone.

**Fix.** `AdvertisedHosts` asks a bootstrap server for the brokers before any other client exists, and refuses a host that is not loopback. Each later description of a topic is checked too.

**What remained** was [S930](S930-later-broker-gets-plaintext.md).

**Test.** `AdvertisedHostsTest`.

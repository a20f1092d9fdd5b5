# S930: a broker that joins later gets plaintext

**Found by** the author of [S403](S403-auto-protocol-to-advertised-hosts.md)'s fix, as its remainder.

**How it showed.** With `security_protocol = auto` and loopback servers, a connector's clients connected to a broker with another host before the next check of the cluster.

**Cause.** The hosts were checked at one moment, and used at another.

**Fix.** `KafkaClients` gives the admin client, the producer and the consumer a resolver that refuses such a host, so no connection is opened. The broker looks as if it were down, and the next check or attempt names it.

**A wrong guess.** The clients seemed to have no hook. Each has a package-private factory that takes a resolver or a network client.

**Cost.** Those factories are called by reflection, and so depend on the client's version. Only `auto` with loopback servers uses them.

**Test.** `AdvertisedHostsTest.connectsToNoOtherHostThatIsAdvertisedLater` and `connectsNoClientOfASinkToAnotherHost`.

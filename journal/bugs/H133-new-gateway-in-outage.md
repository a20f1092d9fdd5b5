# H133: a gateway that started during an outage got a new share of the headroom

**Found by** reading `WriteAdmission`.

**Cause.** Each gateway kept the last known headroom and its own count in memory. A new one had no count, and while all workers were down no headroom either.

**Fix.** Each poll reports what the gateway has admitted. The coordinator keeps one allowance (`OutageAllowance`), and answers with an equal share of what remains,
so one busy gateway can also use all of it. The allowance is stored with each commit of the topology, and in an outage whenever it has fallen by a 32nd.

**Rejected.** Limiting the buffered bytes in the pacer needs no report, but a keyed insert's state can be ten times its input.

**Limit.** A gateway that is killed takes up to half a second of admissions with it.

**Tests.** `WorkerOutageTest.sharesHalfOfTheHeadroomAmongAllGatewaysAndLeadersOfAnOutage`, `WriteAdmissionTest`.

# H15: a disconnected gateway or a long error kept connectors from running

## How it showed

Found by an independent model-run test of the connectors. A gateway that was cut off from the cluster ended its successor's PostgreSQL
session every 9 s. An error that quoted 5,000,000 characters made every connector move every 5 s, or defeated `on_error = reject`.

## Cause

A sink ended the other sessions before it needed the cluster. Errors were written whole to cells of at most 4 MiB.

## Fix

Each attempt begins with a strict read of its lease. Errors are cut to 4,000 characters.

## Alternatives

Stopping all tasks when the lease lapses by the local clock would restart snapshots at every stall of the cluster.

## Cost

One read for each attempt.

## Tests

`DisconnectedGatewayTest.startsNoAttemptThatWouldEndTheSessionsOfASuccessor` and `KafkaSourceIT.reportsAndRejectsRecordsOfAnySize`.

# H70: frequent commands starve the coordinator

**Cause.** A tick of `WorkerCoordinator` executed the queued commands or, only if there were none, maintained the layouts. With a command in
every 100 ms, as from 48 polling drains or hundreds of sinks, no checkpoint started, and no dead worker was replaced.

| Option | Verdict |
|---|---|
| Apply the commands and the maintenance to one topology, and commit once | The maintenance reads the committed topology and has side effects, such as starting a checkpoint, which must not rest on uncommitted commands. |
| Maintain whenever the commands changed nothing | It covers repeated drains, but a sink's hold changes with every command. |
| Alternate | Chosen. Under a stream of commands, each side waits one more tick. |

`FrequentCommandsTest` sends 50 commands/s, with and without a change. Both cases fail without the fix.

# Designs that are written but not merged

The product does not contain these changes, which have had no independent test. A commit stores each as a patch, with its journal. `git log --diff-filter=A -- unmerged/NAME.patch` lists the newest first,
and `git show COMMIT:unmerged/NAME.patch | git am` applies it to its base commit.

| Name | Stored by | Base |
|---|---|---|
| [`partition-moves`](partition-moves.md) | "Store the reviewed partition moves as a patch" | ae62ea4d |
| `indexes` | c80258e8 | c3c3d84e |

An independent run of an earlier state of `partition-moves` killed a worker during a drain. It took over a group, restored, and then stayed `straggling` for the remaining 6 minutes.

# Designs that are written but not merged

These changes have passed neither the full test suite together nor an independent test, so the product does not contain them. Commit c80258e8 stores each as a patch series, with its journal.
`git show c80258e8:unmerged/NAME.patch | git am` applies one to its base commit.

| Name | Base |
|---|---|
| `partition-moves` | 4a143f4d |
| `cold-storage` | 4a143f4d |
| `snapshots` | 4a143f4d |
| `pools` | 4a143f4d |
| `indexes` | c3c3d84e |
| `index-checks` | 4a143f4d |

# R14: a mistyped `--node-option` was remembered, and no node started

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `cluster start --node-option thread=1` succeeded on a running cluster, and every later start failed.

**Cause.** The options were saved unchecked, and none could be removed.

**Fix.** They are parsed as options of `lockstep node` before anything is written. Values that a role would refuse, and options that must
differ between nodes, are refused too. `NAME=` removes an option, also one that an earlier release saved.

**Tests.** `CommandLineTest.refusesAnInvalidNodeOptionBeforeItIsRemembered` and `LocalClusterTest.removesANodeOptionWithAnEmptyValue`.

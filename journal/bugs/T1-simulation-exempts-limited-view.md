# T1: the simulation exempted its limited view, and CI never ran seed 293

**Found by** an independent model-run review of the documents and the tests' history.

**Cause.** The view that exceeds some workers' limits was dropped before the checks that drains end and groups settle, because the product failed them with it.

**Fix.** CI runs seed 293. While that view exists, every drain and rescaling must end, and every worker must serve unless its limits are lower than its peer's, which is the open part of
[H22](H22-rescaling-restarts-without-bound.md). The check without that exception follows the view's drop, as before. A read within the window may be refused only before the view's activation, or once
it has been dropped or rebuilt; any refusal of the two transient views was accepted before.

**Tests.** `RescalingSimulationTest`, `EngineSimulationTest`.

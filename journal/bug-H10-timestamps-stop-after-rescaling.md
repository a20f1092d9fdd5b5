# H10: after a rescaling, timestamps stopped while every node was healthy

**Found by** an independent model-run test of the workers, first under load and then with a paused worker.

**Cause.** The sequencers issue an idle timestamp only after a serving worker has reported the last one. A pending layout's reports are dropped. If it finished the newest
timestamp before the serving layout did, and then took over, nobody reported that timestamp.

**Fix.** A replica repeats its last report when its layout starts to serve. The sequencer client already resends its highest report, so a lost message needs nothing more.

**Test.** `RescalingTest.issuesTimestampsAfterSwitchToLayoutThatOvertookTheServingOne`.

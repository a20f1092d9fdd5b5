# H10: after a rescaling, timestamps stopped while every node was healthy

**Found by** an independent model-run test of the workers, first under load and then with a paused worker.

**Cause.** The sequencers issue an idle timestamp only after a serving worker has reported the last one. A pending layout's reports are dropped. If it finished the newest
timestamp before the serving layout did, and then took over, nobody reported that timestamp.

**Fix.** A replica repeats its last report when its layout starts to serve. The sequencer client already resends its highest report, so a lost message needs nothing more.

**Test.** `RescalingTest.issuesTimestampsAfterSwitchToLayoutThatOvertookTheServingOne`.

**The original script now fails its set-up.** It pauses a worker during its drain and resumes it later, but the drain now finishes during the pause and ends that worker. An independent
model-run test confirmed that the script's expectation is wrong. Its replacement checks the timestamps while the worker is still paused, and failed twice on 5d6bf181 and passed twice with the fix.
A copy that only tolerates the failed signal is too weak: it passes on 5d6bf181.

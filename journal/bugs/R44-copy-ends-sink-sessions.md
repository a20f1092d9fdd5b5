# R44: a copy of the cluster ended the sessions of the original's sink

This is [H38](H38-copy-ends-sink-sessions.md), which got two ids.

# R1 on the SQL port: a fatal error was lost in a connection reset

**Found by** reading, as a sibling of the reset of refused HTTP requests.

**Symptom.** A client that was still sending, such as a message above the size limit, got a reset instead of the error.

**Cause.** The socket was closed with unread input.

**Fix.** The port uses the same lingering close as the others. The session ends at once, so that no queued message commits after the error.

**Test.** `MessageOrderTest.reportsAFatalErrorToAClientThatIsStillSending`.

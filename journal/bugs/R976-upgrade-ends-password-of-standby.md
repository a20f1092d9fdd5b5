# R976: The upgrade ends the own password of some local standbys

**Found by** an independent model-run test of S910's fix. **Intended,** with a step in the changelog.

A local standby of 0.2.0 has not stored which password its own replaces. If the primary has ever run `ALTER USER lockstep PASSWORD`, that may have been after the standby's creation, and its file may hold the replaced password.
Keeping the file's password would leave S910 in every existing standby, so the administrator has the primary's there. The URLs that such a standby prints then need that password.

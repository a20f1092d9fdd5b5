# S910: A local standby and its promotion revive a replaced administrator's password

**Found by** an independent model-run test of standbys, as a lead from reading the code.

**How it shows.** After `ALTER USER lockstep PASSWORD`, the old password in a local cluster's `password` file worked again once that cluster was a standby, and a promotion made it the only one.

**Cause.** That file always overrode the archived password, so that the printed URLs work.

**Fix.** It overrides only the password that the administrator had when the cluster was created. The directory remembers that password's nonce, which each `ALTER USER` draws anew.

Overriding only a password that no statement has ever set would need no state, but a new standby of such a primary would print URLs that do not work. A standby of 0.2.0 has no remembered nonce, and gets that rule.

**Tests.** `StandbyIT.keepsChangedAdministratorPasswordThroughSwitchover`.

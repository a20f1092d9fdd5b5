# S1141: The primary's `password` file revives a replaced password in a new standby

**Found by** an independent model-run test of S910's fix, from reading the code.

**How it shows.** After `ALTER USER lockstep PASSWORD`, the manual's `--password-file east/password` creates a standby that accepts only the old password, also after its promotion.

**Cause.** A new standby's password overrode whichever one the archive had then.

**Fix.** With a local cluster's `password` file, the standby takes over that cluster's record of which password the file stands for. Any other file, including a copy, is the operator's choice and still overrides.

**Test.** `StandbyIT.keepsChangedAdministratorPasswordInStandbyWithPasswordFileOfPrimary`.

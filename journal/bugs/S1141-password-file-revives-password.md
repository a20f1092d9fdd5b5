# S1141: The primary's `password` file revives a replaced password in a new standby

**Found by** an independent model-run test of S910's fix, from reading the code.

**How it shows.** After `ALTER USER lockstep PASSWORD`, the manual's `--password-file east/password` creates a standby that accepts only the old password, also after its promotion.

**Cause.** A new standby's password overrode whichever one the archive had then.

**Fix.** With a local cluster's `password` file, the standby takes over that cluster's record of which password the file stands for. Any other file, including a copy, is the operator's choice and still overrides.

**The limit for a copy is inherent,** by reading. The file has only the password, and the archive only the verifier of the current one. So a stale copy is the same input as a password that the operator has chosen for the standby,
which is the option's purpose. Refusing a password that the primary does not accept would remove that purpose, and a marker in the file would break the scripts that read it.

**Test.** `StandbyIT.keepsChangedAdministratorPasswordInStandbyWithPasswordFileOfPrimary`.

# S977: A local standby and its promotion undo `NOSUPERUSER`

**Found by** an independent model-run test of S910's fix.

**Cause.** The cluster's own password also made the administrator a superuser, as a restore does. By reading, it also applied to a user of that name that was created again without a password.

**Fix.** In a local standby it changes only the password, and only of the same user.

**Tests.** `AdministratorPasswordTest`.

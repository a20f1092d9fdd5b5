# S2 on the SQL port: a pending login became a recreated user

**Found by** two independent model-run tests, of the documented limits and of the design.

**Symptom.** A client began its login and waited while its user was dropped and created again. The old password then opened a session with
the new user's grants.

**Cause.** The password was checked against the catalog of the login's start, and the session took its user from a later one.

**Fix.** The handshake returns a `Login` with the version of the catalog that it has used, and checks after the proof that the password is still
the user's. Sessions and their feeds keep that version. If no current catalog was available, the session also ends at any change of the password.

**Test.** `AccessTest.refusesLoginWhosePasswordEndsBeforeItsProof`.

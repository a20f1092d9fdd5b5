# S12: a Kafka source ignored `sslrootcert` with a plaintext protocol

**Found by** a reading of the code in an independent model-run test of the connectors.

**How it showed.** The option was accepted with `plaintext` or `sasl_plaintext`, and the source connected without TLS.

**Cause.** The two options were checked separately.

**Fix.** A statement that sets the certificate is refused unless the protocol is `ssl` or `sasl_ssl`.

**Cost.** An existing source with both keeps running, and can be altered, without TLS.

**Test.** `RootCertificateOptionTest`.

`RESET (security_protocol)` also left an ignored certificate, and is now refused unless it resets that too. An explicit `SET (security_protocol = plaintext)` is accepted.
`refusesAResetOfTheProtocolThatKeepsACertificate` shows it.

# R1025: over TLS, the Java client refused a host name with an underscore

**Found by** an independent model-run test of the clients. It was a rest of [R79](R79-host-name-with-underscore.md).

**How it showed.** A container's name such as `app_gateway_1` was refused although its certificate listed it. Every certificate error said only "General OpenSslEngine problem".

**Cause.** The JDK matches only names of letters, digits and hyphens. The client reported the handshake's message instead of its cause.

**Fix.** For such a name, the JDK checks the chain, and the client requires exactly that name among the certificate's, without wildcards. Other names keep the JDK's check. The error has the cause.

**Test.** `ClientTlsTest`.

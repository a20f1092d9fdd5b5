# R79: the Java client refused a host name with an underscore

**Found by** an independent model-run test of the clients, by reading. Containers commonly have such names.

**Cause.** `java.net.URI` finds no host in them.

**Fix.** The address is validated with its underscores replaced, and the host is taken from the original text. It was not tried with TLS, where the JDK checks the name.

**Test.** `ClientConfigurationTest.acceptsAnUnderscoreInAHostName`.

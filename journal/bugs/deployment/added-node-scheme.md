# `init --add` gave an HTTPS cluster a plain HTTP node

**Found by** an independent test of the operator's tools. Every node had a supplied certificate. The added one served plain HTTP, and accepted the admin token there, while the map had `https` URLs.

**Cause.** A topology of release 0.1.0 means plain HTTP without saying so. `init --add` recognized one by the absence of generated certificates, and `cluster add` by the map's URLs.

**Fix.** `init --add` reads the nodes' configuration files, in which a supplied certificate counts too. It also refuses to write a node whose scheme differs from the map's. **Cost:** none.

**Tests.** `TestDeploymentWithSuppliedCertificatesIsNotPlaintext` and `TestAddNodesRefusesAnotherSchemeThanTheMapHas`.

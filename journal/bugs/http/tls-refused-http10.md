# The TLS handshake refused HTTP/1.0

An independent test of clients ran `curl --http1.0`, which offers only `http/1.0` by ALPN. The listener named only `http/1.1`, so the handshake failed.

**Fix.** It names both.

**Test.** `TestHandshakeAcceptsHTTP10`.

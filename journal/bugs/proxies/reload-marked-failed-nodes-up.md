# A reload of HAProxy marked failed nodes as up

**Found by** an independent review of the proxies' files.

**Symptom.** After each reload, a hung, draining or isolated node got requests until its first check had failed, for up to 1.8 s. The same held for S3 gateways.

**Cause.** A new process of HAProxy 2.6 starts with every server up.

**Fix.** A drop-in for systemd saves the old process's states before each reload, and the new one loads them. It empties the file before a start.
The whole output of `show servers state` would have left two lasting faults, so `save-state.sh` filters it:

- HAProxy restores a server's port and TLS setting, also if the configuration has changed them.
- It restores a server that only tracks another. The output is not atomic, so that one could stay down while the other is up.

**Cost.** Two more files to install, and `socat`.

**Test.** `TestHAProxyKeepsAFailedServerDownInAReload` reloads real processes with both files. No test runs systemd.

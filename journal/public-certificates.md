# Certificates for direct delivery

## Problem
Viewers that read from nodes need names and certificates that browsers accept. A public CA signs no internal name, and its certificates last weeks.

## One listener, two certificates
| Option | Result |
| --- | --- |
| Replace `http.tls_certificate_file` | Possible before. It breaks HAProxy's `verifyhost` and the Kubernetes Service of a region at once |
| A second listener | A second URL in the map, and a second connection limit |
| An ACME client in the node | 2,400 accounts against a CA's rate limits, or DNS credentials on every node |
| **A second certificate, selected by server name** | Other clients notice nothing, so a cluster converts one node at a time |

A node rereads the two files every 10 s. A signal cannot be sent in the image, and file notifications miss the replaced symbolic links of Certbot and of the kubelet.
The credentials of the cluster still need `SIGHUP`, because the steps of a rotation depend on their order.

Names come from a template. A wildcard covers one label, so `{node}` ends at the name's first dot. `init` refuses a port on which the node does not listen, which is the likely mistake.
The example topology has the table only as a comment, because a node with it does not start without the certificate.

## Name constraints
An operator who imported `ca.crt` for the dashboard let the cluster's CA sign for any site. Constraints in that certificate would break growth, because a node may get any name.
`secrets browser-ca` prints a second certificate for the same key, constrained to the present names. Chromium 156 with that in its NSS database loaded a node's certificate,
and refused one of the same CA for a sibling name, which it accepted with `ca.crt`.

## Not tried
A real ACME client, a load balancer, ExternalDNS, and the systemd drop-in for port 443.

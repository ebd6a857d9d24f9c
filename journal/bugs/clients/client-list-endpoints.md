# `Client.List` kept its first admin URLs

**Found by** an independent review of the client.

**Symptom and cause.** A client discovered the admin URLs once, so its listings failed for good once those had changed. It also sent its token to any node, although the manual says that it contacts only its endpoints.

**Fix.** Each listing discovers them, and uses those of its endpoints. Only if no endpoint is a node's URL, as with a load balancer, does it use every node's.

**Cost.** One request per listing. With one node as its only endpoint, a listing fails when that node does.

**Test.** `TestListDiscoversTheAdminURLsOfItsEndpointsEachTime`.

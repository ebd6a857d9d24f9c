# Kubernetes: repeatable formatting, and manifests

## Problem

A pod runs one command line at every start. `--initialize` fails at the second start, and if it were made repeatable, it would declare a lost disk new.
`--replace` at every start would make each restart a catch-up, and would format an unmounted disk. Nothing on an empty disk tells a first start from a loss,
so that knowledge must come from outside the disk.

## Options

None of the rejected options was built, so they have no numbers.

| Option | Why not |
| --- | --- |
| A Job that formats, like the systemd unit | The Job's pod decides where a local volume binds, and anti-affinity ignores completed pods, so two nodes could get one machine. Running it again after a loss claims a first start. |
| The pod waits, and the operator formats with `kubectl exec` | It needs a lock between two processes, and one call per pod. A loop that is repeated for added nodes also initializes a lost disk. |
| An annotation on the pod | It outlives a reboot of the machine, which is when a disk is most likely not mounted. |
| Always format empty directories as lost disks | Safe within the fault budget. But if every machine boots without its mounts, an empty cluster would accept uploads that the next mount hides. |
| Ask the controllers whether the node has ever run | It needs a new field in the map, and fails if their disks are lost too. |
| **The same as lost disks, but only under a permit that expires** | Chosen. |

There are two independent guards. Without a permit nothing is formatted. With one, the node never stores the claim that it is new, so it catches up as after `--replace`.
The cost is that a new cluster waits for all nine candidates of a group, which `--initialize` avoids.

Controllers need somebody to start etcd. The first idea was that each one bootstraps the three-member cluster if all are unused. But once the first has done so,
the others see a used controller, and wait for a leader that one of three cannot elect. So only the first controller of the map founds a cluster, alone, as in a recovery, and the others join as learners.

**Wrong guess.** The founder first asked only for the sample that guards every commit: a third of the nodes, in two regions. An independent test wiped all controllers and five of nine nodes, and started those first.
A formatted node reports the first map too, so they founded a second history in generation 0, and the intact nodes later adopted it and lost a change. The founder now needs a heartbeat from every node.

Each process has its own certificate and name, so it has its own StatefulSet. One StatefulSet per region would have to mount every node's key in every pod.
The price is that Kubernetes cannot roll them in order, hence `OnDelete`. The manifests name the process's files through kustomize, so no rotation step had to learn about Kubernetes.

## Checks

Each was a single run with the example topology. No container runtime or kubelet was available.

| Check | Result |
| --- | --- |
| `kubectl apply --server-side --validate=strict -k` against kube-apiserver 1.34.3, in namespaces that enforce the `restricted` standard | 19 objects per region, no warning |
| kube-controller-manager and kube-scheduler, with Node objects and local volumes: three machines in two regions, two in the third | 11 of 12 pods were bound, each node to its own machine in its region. The third node of the small region stayed unscheduled |
| Two evictions in one region, with the pods marked ready | The second was refused |
| A new image, applied | No pod was deleted |
| Deleting one claim and its pod | A new claim was bound on the same machine, and the other claim stayed |
| `kubectl delete -k` of a region | All 7 claims stayed |
| The rendered ConfigMaps, Secrets and arguments, each in a chroot and a network namespace, as user 65532, with the Services' names in `/etc/hosts` | `HEALTHY` at the first check, 14 s after the last start. Upload, demotion, download and delete worked over TLS |

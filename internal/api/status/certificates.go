package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/platform/secrets"
)

const (
	expiryWarningPeriod = 30 * 24 * time.Hour
	// publicWarningPeriod is shorter, because an ACME client renews a certificate of 45 days only 15 days before its expiry.
	publicWarningPeriod = 10 * 24 * time.Hour
	renewalStep         = "Run 'coralreel secrets renew', or renew a supplied certificate, then distribute the files and reload each process."
)

// ownedCertificate is a certificate with the name of the process that uses it.
type ownedCertificate struct {
	owner  string
	isNode bool
	secrets.CertificateStatus
}

// selectCertificates returns the matching certificates of all reachable processes, the earliest expiry first.
func (cluster *Cluster) selectCertificates(matches func(ownedCertificate) bool) (selected []ownedCertificate) {
	addProcess := func(name string, isNode bool, statuses []secrets.CertificateStatus) {
		for _, status := range statuses {
			if certificate := (ownedCertificate{name, isNode, status}); matches(certificate) {
				selected = append(selected, certificate)
			}
		}
	}
	for index := range cluster.Nodes {
		addProcess(cluster.Nodes[index].Name, true, cluster.Nodes[index].Certificates)
	}
	for _, controller := range cluster.ControlPlane.Controllers {
		addProcess(controller.Name, false, controller.Certificates)
	}
	slices.SortStableFunc(selected, func(left, right ownedCertificate) int { return left.ExpiresAt.Compare(right.ExpiresAt) })
	return selected
}

func (certificate ownedCertificate) describeExpiry(now time.Time) string {
	verb := "expires"
	if certificate.ExpiresAt.Before(now) {
		verb = "expired"
	}
	return fmt.Sprintf("the %s certificate of %s %s at %s", certificate.Use, certificate.owner, verb,
		certificate.ExpiresAt.Format(time.RFC3339))
}

// markUnrestartableNodes makes each node unsafe to stop that could not serve after a restart.
func (cluster *Cluster) markUnrestartableNodes() {
	// Established connections outlive a certificate, but a restarted node must open new ones.
	peerCertificates := cluster.selectCertificates(func(certificate ownedCertificate) bool {
		return certificate.isNode && (certificate.Use == secrets.UseProcess || certificate.Use == secrets.UseCA) &&
			certificate.ExpiresAt.Before(cluster.CollectedAt.Add(secrets.RestartMargin))
	})
	// Any two processes of equal trust include a peer of each node.
	peersByTrust := map[string]int{}
	peers := cluster.selectCertificates(func(certificate ownedCertificate) bool {
		if certificate.Use != secrets.UseProcess {
			return false
		}
		key := fmt.Sprint(certificate.Trust)
		peersByTrust[key]++
		return peersByTrust[key] <= 2
	})
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		node.detectUntrustedFiles(peers)
		if len(peerCertificates) > 0 {
			node.UnsafeToStopReason = "it could not reconnect after a restart: " + peerCertificates[0].describeExpiry(cluster.CollectedAt)
		}
		for _, certificate := range slices.Backward(node.Certificates) {
			if certificate.RestartError != "" {
				node.UnsafeToStopReason = "it could not serve after a restart: " + certificate.RestartError
			}
		}
		node.IsSafeToStop = node.IsSafeToStop && node.UnsafeToStopReason == ""
	}
}

// detectUntrustedFiles sets a RestartError if, with the files on its disk, the node and one of peers would not accept each
// other. A certificate that reports no trust is taken to have that of the running node.
func (node *Node) detectUntrustedFiles(peers []ownedCertificate) {
	for index := range node.Certificates {
		own := &node.Certificates[index]
		for _, peer := range peers {
			if own.RestartError == "" && own.RestartTrust != nil && peer.owner != node.Name && !own.RestartTrust.CanConnect(cmp.Or(peer.Trust, own.Trust)) {
				own.RestartError = fmt.Sprintf("the credentials directory of %s and the running %s do not trust each other's CA", node.Name, peer.owner)
			}
		}
	}
}

// findNodeUnsafeToStopReason returns the first node's own reason, or "" if none has one.
func (cluster *Cluster) findNodeUnsafeToStopReason() (reason string) {
	for index := range cluster.Nodes {
		reason = cmp.Or(reason, cluster.Nodes[index].UnsafeToStopReason)
	}
	return reason
}

func detectInvalidCertificates(cluster *Cluster) Finding {
	invalid := cluster.selectCertificates(func(certificate ownedCertificate) bool {
		return certificate.RestartError != "" || certificate.ExpiresAt.Before(cluster.CollectedAt)
	})
	if len(invalid) == 0 {
		return Finding{}
	}
	cause := invalid[0].RestartError
	if invalid[0].ExpiresAt.Before(cluster.CollectedAt) {
		cause = invalid[0].describeExpiry(cluster.CollectedAt)
	}
	owners, nodes := listOwners(invalid)
	return Finding{
		Verdict: VerdictDegraded, FirstStep: "Restart no process. " + renewalStep, Nodes: nodes,
		Summary: fmt.Sprintf("Certificates have expired or would fail a restart on %s: %s.", formatNames(owners), cause),
	}
}

func detectExpiringCertificates(cluster *Cluster) Finding {
	expiring := cluster.selectCertificates(func(certificate ownedCertificate) bool {
		remaining := certificate.ExpiresAt.Sub(cluster.CollectedAt)
		return remaining >= 0 && remaining < expiryWarningPeriod && (certificate.Use != secrets.UsePublic || remaining < publicWarningPeriod)
	})
	if len(expiring) == 0 {
		return Finding{}
	}
	owners, nodes := listOwners(expiring)
	return Finding{
		Verdict: VerdictHealthy, FirstStep: renewalStep, Nodes: nodes,
		Summary: fmt.Sprintf("Certificates expire soon on %s: %s.", formatNames(owners), expiring[0].describeExpiry(cluster.CollectedAt)),
	}
}

// listOwners returns the sorted names of the processes that use certificates, and those of the nodes among them.
func listOwners(certificates []ownedCertificate) (owners, nodes []string) {
	for _, certificate := range certificates {
		owners = append(owners, certificate.owner)
		if certificate.isNode {
			nodes = append(nodes, certificate.owner)
		}
	}
	slices.Sort(owners)
	slices.Sort(nodes)
	return slices.Compact(owners), slices.Compact(nodes)
}

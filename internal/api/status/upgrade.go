package status

import "github.com/coralreel/coralreel/internal/core/clustermap"

// listUpgradeChecks returns the checks of a cluster whose format version is below that of this release. Neither is a fault.
func listUpgradeChecks() []check {
	return []check{
		{"upgrade_in_progress", "Upgrade in progress", detectUpgradeInProgress},
		{"upgrade_due", "Upgrade not finalized", detectDueUpgrade},
	}
}

// isUpgrading reports whether some node supports a higher version than the map has.
func (cluster *Cluster) isUpgrading() bool {
	return cluster.selectNodeNames(func(node *Node) bool { return node.NewestFormatVersion > cluster.FormatVersion }) != nil
}

// listUnconfirmedMembers returns the nodes and controllers that are silent, or run an older release than this
// process or any node.
func (cluster *Cluster) listUnconfirmedMembers() (names []string) {
	newestVersion := clustermap.NewestFormatVersion
	for index := range cluster.Nodes {
		newestVersion = max(newestVersion, cluster.Nodes[index].NewestFormatVersion)
	}
	for _, controller := range cluster.ControlPlane.Controllers {
		if controller.NewestFormatVersion < newestVersion {
			names = append(names, controller.Name)
		}
	}
	isUnconfirmed := func(node *Node) bool { return node.NewestFormatVersion < newestVersion }
	return append(names, cluster.selectNodeNames(isUnconfirmed)...)
}

func detectUpgradeInProgress(cluster *Cluster) Finding {
	names := cluster.listUnconfirmedMembers()
	if !cluster.isUpgrading() || len(names) == 0 {
		return Finding{}
	}
	return Finding{
		Verdict: VerdictHealthy,
		Summary: "The upgrade can be finalized once the new release also runs on " + formatNames(names) + ".",
	}
}

func detectDueUpgrade(cluster *Cluster) Finding {
	if !cluster.isUpgrading() || len(cluster.listUnconfirmedMembers()) > 0 {
		return Finding{}
	}
	return Finding{
		Verdict: VerdictHealthy,
		Summary: "Every member runs the new release. 'coralreel cluster upgrade --yes' enables its formats and protocols, " +
			"and ends the possibility of a rollback.",
	}
}

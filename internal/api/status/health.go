package status

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// Verdict grades a cluster, or one finding.
type Verdict string

// The verdicts. Their order of severity is that of getSeverity.
const (
	VerdictHealthy     Verdict = "healthy"     // As the verdict of a finding: no action is needed.
	VerdictDegraded    Verdict = "degraded"    // Something has failed, and every video is still durable.
	VerdictAtRisk      Verdict = "at_risk"     // Videos would not survive a region plus two machines.
	VerdictUnknown     Verdict = "unknown"     // The reporting node reaches too few nodes to tell.
	VerdictUnavailable Verdict = "unavailable" // Reads or uploads fail.
)

func (verdict Verdict) getSeverity() int {
	return slices.Index([]Verdict{VerdictHealthy, VerdictDegraded, VerdictAtRisk, VerdictUnknown, VerdictUnavailable}, verdict)
}

// Health is the diagnosis that the command line, the dashboard and the metrics present.
type Health struct {
	// Verdict and Summary are those of the first finding, unless it needs no action.
	Verdict Verdict `json:"verdict"`
	Summary string  `json:"summary"`
	// FirstStep is that of the first finding which has one.
	FirstStep string `json:"first_step,omitempty"`
	// SafeToStop says which reachable nodes may be stopped.
	SafeToStop string `json:"safe_to_stop"`
	// UnsafeToStopReason applies to every node that is not safe to stop and has no reason of its own.
	UnsafeToStopReason string    `json:"unsafe_to_stop_reason,omitempty"`
	Findings           []Finding `json:"findings"` // The most severe first.
}

// Finding is one condition that an operator should know of.
type Finding struct {
	Kind    string  `json:"kind"`  // Constant, for programs.
	Label   string  `json:"label"` // Constant, for people.
	Verdict Verdict `json:"verdict"`
	Summary string  `json:"summary"`
	// FirstStep is empty if another finding names the cause, or if the cluster recovers by itself.
	FirstStep string   `json:"first_step,omitempty"`
	Nodes     []string `json:"nodes,omitempty"` // The nodes that have the condition.
}

// check detects one kind of finding. detect returns the zero Finding if the condition is absent.
type check struct {
	kind, label string
	detect      func(*Cluster) Finding
}

// listChecks returns every check. Among findings of one verdict, this order decides the summary and the first step.
func listChecks() []check {
	return slices.Concat(listClusterChecks(), listNodeChecks(), listDiskChecks(), []check{
		{"invalid_certificates", "Invalid certificates", detectInvalidCertificates},
		{"expiring_certificates", "Expiring certificates", detectExpiringCertificates},
		{"failing_requests", "Requests failing", detectFailingRequests},
		{"settings_drift", "Settings drift", detectSettingsDrift},
	}, listUpgradeChecks())
}

// ListFindingKinds returns every value of Finding.Kind.
func ListFindingKinds() (kinds []string) {
	for _, check := range listChecks() {
		kinds = append(kinds, check.kind)
	}
	return kinds
}

// DiagnoseHealth derives the health of a cluster from the other fields of its status. It is pure.
func DiagnoseHealth(cluster *Cluster) Health {
	health := Health{
		Verdict: VerdictHealthy, Summary: "No video is degraded or at risk.", Findings: []Finding{},
		SafeToStop: describeSafeNodes(cluster), UnsafeToStopReason: explainUnsafeStop(cluster),
	}
	for _, check := range listChecks() {
		if finding := check.detect(cluster); finding.Verdict != "" {
			finding.Kind, finding.Label = check.kind, check.label
			health.Findings = append(health.Findings, finding)
		}
	}
	slices.SortStableFunc(health.Findings, func(left, right Finding) int { return right.Verdict.getSeverity() - left.Verdict.getSeverity() })
	if len(health.Findings) > 0 && health.Findings[0].Verdict != VerdictHealthy {
		health.Verdict, health.Summary = health.Findings[0].Verdict, health.Findings[0].Summary
	}
	for _, finding := range health.Findings {
		health.FirstStep = cmp.Or(health.FirstStep, finding.FirstStep)
	}
	return health
}

func describeSafeNodes(cluster *Cluster) string {
	safe := cluster.selectNodeNames(func(node *Node) bool { return node.IsReachable && node.IsSafeToStop })
	unsafe := cluster.selectNodeNames(func(node *Node) bool { return node.IsReachable && !node.IsSafeToStop })
	switch {
	case len(safe) == 0:
		return "no node"
	case len(unsafe) == 0:
		return "any one machine"
	case len(safe) < len(unsafe):
		return "only one of " + formatNames(safe)
	}
	return "any one machine except " + formatNames(unsafe)
}

func explainUnsafeStop(cluster *Cluster) string {
	switch {
	case !slices.ContainsFunc(cluster.Nodes, func(node Node) bool { return !node.IsSafeToStop && node.UnsafeToStopReason == "" }):
		return cluster.findNodeUnsafeToStopReason()
	case cluster.UnassessedGroups > 0:
		return "the state of " + formatQuantity(cluster.UnassessedGroups, "group") + " is unknown"
	case cluster.AtRiskVideos > 0:
		return formatQuantity(cluster.AtRiskVideos, "video") + " already at risk"
	}
	return "degraded videos would be at risk without its machine; wait for repair"
}

func (cluster *Cluster) selectNodeNames(matches func(*Node) bool) (names []string) {
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; matches(node) {
			names = append(names, node.Name)
		}
	}
	return names
}

// formatNames lists at most maxListedNames, so that a summary's length does not depend on the size of the cluster.
func formatNames(names []string) string {
	const maxListedNames = 6
	if len(names) > maxListedNames {
		return strings.Join(names[:maxListedNames], ", ") + " and " + humanize.Comma(int64(len(names)-maxListedNames)) + " more"
	}
	return strings.Join(names, ", ")
}

func formatQuantity(count int, noun string) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(count, noun, "")
}

package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

// maxListedDifferences keeps the summary's length independent of the size of the cluster.
const maxListedDifferences = 4

// driftScope is a key, and the hardware of the nodes that should agree on it. With no hardware, all processes should.
type driftScope struct{ key, hardware string }

// driftTable holds the settings of the processes that have reported them.
type driftTable struct {
	namesByValue       map[driftScope]map[string][]string
	namesByRejectedKey map[string][]string
}

// settingDifference is one way in which the named processes deviate.
type settingDifference struct {
	description string
	names       []string
}

func (table driftTable) addProcess(name string, summary protocol.SettingsSummary) {
	for key := range summary.Rejections {
		table.namesByRejectedKey[key] = append(table.namesByRejectedKey[key], name)
	}
	addValues := func(values map[string]string, hardware string) {
		for key, value := range values {
			if summary.Rejections[key] == "" {
				table.addValue(driftScope{key, hardware}, value, name)
			}
		}
	}
	addValues(summary.Shared, "")
	addValues(summary.Sized, summary.Hardware)
}

func (table driftTable) addValue(scope driftScope, value, name string) {
	if table.namesByValue[scope] == nil {
		table.namesByValue[scope] = map[string][]string{}
	}
	table.namesByValue[scope][value] = append(table.namesByValue[scope][value], name)
}

// listDifferences takes the most frequent value of each scope as the expected one.
func (table driftTable) listDifferences() (differences []settingDifference) {
	for key, names := range table.namesByRejectedKey {
		description := fmt.Sprintf("%s of the cluster is rejected by %s", key, formatNames(names))
		differences = append(differences, settingDifference{description, names})
	}
	for scope, namesByValue := range table.namesByValue {
		values := slices.SortedFunc(maps.Keys(namesByValue), func(left, right string) int {
			return cmp.Or(len(namesByValue[right])-len(namesByValue[left]), cmp.Compare(left, right))
		})
		for _, value := range values[1:] {
			description := fmt.Sprintf("%s is %s instead of %s on %s", scope.key, value, values[0], formatNames(namesByValue[value]))
			differences = append(differences, settingDifference{description, namesByValue[value]})
		}
	}
	slices.SortFunc(differences, func(left, right settingDifference) int { return cmp.Compare(left.description, right.description) })
	return differences
}

// detectSettingsDrift leaves the verdict healthy, because every rolling change of the configuration files has drift.
func detectSettingsDrift(cluster *Cluster) Finding {
	table := driftTable{namesByValue: map[driftScope]map[string][]string{}, namesByRejectedKey: map[string][]string{}}
	for index := range cluster.Nodes {
		table.addProcess(cluster.Nodes[index].Name, cluster.Nodes[index].Settings)
	}
	for _, controller := range cluster.ControlPlane.Controllers {
		table.addProcess(controller.Name, controller.Settings)
	}
	var descriptions []string
	isDrifting := map[string]bool{}
	for _, difference := range table.listDifferences() {
		descriptions = append(descriptions, difference.description)
		for _, name := range difference.names {
			isDrifting[name] = true
		}
	}
	if len(descriptions) == 0 {
		return Finding{}
	}
	if omittedCount := len(descriptions) - maxListedDifferences; omittedCount > 0 {
		descriptions = append(descriptions[:maxListedDifferences], "and "+formatQuantity(omittedCount, "more difference"))
	}
	return Finding{
		Verdict: VerdictHealthy, Summary: "Settings drift: " + strings.Join(descriptions, "; ") + ".",
		FirstStep: "Find the source of each value with 'coralreel cluster settings NAME'. Correct it there, or with 'coralreel cluster set'.",
		Nodes:     cluster.selectNodeNames(func(node *Node) bool { return isDrifting[node.Name] }),
	}
}

package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize/english"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/control/settings"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// listSettingChanges describes the settings in which next differs from current.
func listSettingChanges(current, next *clustermap.Map) (changes []protocol.SettingChange) {
	if oldWidth, newWidth := current.UploadWidth, next.UploadWidth; newWidth != oldWidth {
		changes = append(changes, protocol.SettingChange{
			Key: protocol.KeyStripeWidth, OldValue: strconv.Itoa(oldWidth), NewValue: strconv.Itoa(newWidth),
			Effects: []string{
				"New placement groups take all later uploads. Stored videos keep their width and their IDs.",
				fmt.Sprintf("A new cold video takes %.2f bytes per byte instead of %.2f, plus heads and headers.",
					clustermap.ComputeCodeRatio(newWidth), clustermap.ComputeCodeRatio(oldWidth)),
				fmt.Sprintf("Its rebuild reads %d disks instead of %d. Larger fast disks and a longer heat.half_life make rebuilds rarer: "+
					"see docs/scaling.md.", clustermap.CountDataFragments(newWidth), clustermap.CountDataFragments(oldWidth)),
				fmt.Sprintf("This is permanent: each cell must keep %d machines in every region.", newWidth),
			},
		})
	}
	return changes
}

// trackSettings applies the settings of the stored map.
func (c *controller) trackSettings() {
	setLogLevel := settings.NewInfallibleSetter(func(next *config.Config) { c.logLevel.Set(next.Log.Level) })
	c.settings = settings.NewTracker(c.store, settings.Options{
		Local: c.configuration, Setters: map[string]settings.Setter{config.KeyLogLevel: setLogLevel}, Logger: c.logger,
	})
}

// planSettingChange returns the map that has the live keys of request. It is current itself if nothing changes.
func planSettingChange(current *clustermap.Map, request protocol.ChangeRequest) (*clustermap.Map, protocol.ChangePlan, error) {
	nodes, err := findSettingNodes(current, request)
	if err != nil {
		return nil, protocol.ChangePlan{}, err
	}
	if request.Settings[config.KeyDeleteRetention] != "" {
		if err := current.RequireFormat(clustermap.FormatVersion4); err != nil {
			return nil, protocol.ChangePlan{}, err
		}
	}
	next := current.Clone()
	next.Settings = current.ListMemberSettings()
	plan := protocol.ChangePlan{Epoch: current.Epoch, NextEpoch: current.Epoch, Nodes: []protocol.NodeChange{}}
	keys := slices.Sorted(maps.Keys(request.Settings))
	if len(request.SettingsNodes) == 0 {
		plan.Warnings = listNodeValueWarnings(next.Settings, keys)
	}
	for _, key := range keys {
		for _, node := range nodes {
			setting := clustermap.Setting{Key: key, Node: node, Value: request.Settings[key]}
			if next.GetSettingValue(key, node) != setting.Value {
				plan.ChangedSettings = append(plan.ChangedSettings, describeSettingChange(current, setting))
				next.PutSetting(setting)
			}
		}
	}
	if len(plan.ChangedSettings) == 0 {
		return current, plan, nil
	}
	next.Epoch++
	plan.NextEpoch = next.Epoch
	return next, plan, next.Validate()
}

// findSettingNodes returns the values of clustermap.Setting.Node that request concerns.
func findSettingNodes(current *clustermap.Map, request protocol.ChangeRequest) (nodes []clustermap.NodeIndex, err error) {
	if len(request.SettingsNodes) == 0 {
		return []clustermap.NodeIndex{clustermap.NoNode}, nil
	}
	if _, hasRepairDelay := request.Settings[config.KeyRepairDelay]; hasRepairDelay {
		return nil, errors.New("repair.delay cannot be set for single nodes, because the controllers apply one value to all")
	}
	nodeNames := listNodeNames(current)
	for _, name := range request.SettingsNodes {
		node, isFound := current.FindNode(matchName(name, nodeNames))
		if !isFound || current.Nodes[node].State == clustermap.StateRemoved {
			return nil, fmt.Errorf("node=%q is not in the cluster map, or was removed", name)
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func describeSettingChange(current *clustermap.Map, setting clustermap.Setting) protocol.SettingChange {
	change := protocol.SettingChange{Key: setting.Key, OldValue: current.GetSettingValue(setting.Key, setting.Node), NewValue: setting.Value}
	if setting.Node != clustermap.NoNode {
		change.Node = current.Nodes[setting.Node].Name
		return change
	}
	if effect := settingEffects[setting.Key]; effect != "" {
		change.Effects = append(change.Effects, effect)
	}
	return change
}

// listNodeValueWarnings names those of keys for which single nodes have values, which a change for all nodes leaves in effect.
func listNodeValueWarnings(settings []clustermap.Setting, keys []string) (warnings []string) {
	nodeCounts := map[string]int{}
	for _, setting := range settings {
		if setting.Node != clustermap.NoNode {
			nodeCounts[setting.Key]++
		}
	}
	for _, key := range keys {
		if nodeCounts[key] > 0 {
			warnings = append(warnings, fmt.Sprintf("the %s that was set with --node stays in effect on %s, which 'coralreel cluster show' lists",
				key, english.Plural(nodeCounts[key], "node", "")))
		}
	}
	return warnings
}

// settingEffects has, by key, the consequence that an operator may not expect.
var settingEffects = map[string]string{
	config.KeyCacheMemoryBytes: "A smaller cache evicts its excess at once, and more reads reach the disks.",
	config.KeyCacheMaxAge:      "A CDN keeps the responses that it has for their previous max-age.",
	config.KeyDeleteRetention:  "Only later deletes get this retention. Export with this release's coralreel: that of 0.6.0 can record a restorable video as purged.",
	config.KeyHeadBytes:        "Each node rewrites its heads in the background. Until then, a longer prefetch is rebuilt from the stripe.",
	config.KeyHeadRegions:      "Each node rewrites its heads in the background.",
	config.KeyRedirectReads:    "With true, clients must follow a 307 and reach every node's URL. The client and the S3 gateway of release 0.6.0 follow none.",
	config.KeyRepairDelay:      "The slots of a node that has already been silent for longer move at once.",
	config.KeyUploadMaxBytes:   "Uploads in progress keep their limit. An S3 gateway needs 16MiB and its extent_bytes, by default 64MiB.",
}

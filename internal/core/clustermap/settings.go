package clustermap

import (
	"cmp"
	"fmt"
	"slices"
)

// Setting overrides one key in the configuration of running processes. The map does not interpret Key or Value,
// so a process also stores and forwards the settings that its release does not know.
type Setting struct {
	Key string
	// Node is NoNode for every node and controller. The setting of one node takes precedence over that.
	Node  NodeIndex
	Value string // not empty
}

func compareSettings(left, right Setting) int {
	return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.Node, right.Node))
}

// GetSettingValue returns the value of the setting with exactly this key and node, or "".
func (m *Map) GetSettingValue(key string, node NodeIndex) string {
	index, isFound := slices.BinarySearchFunc(m.Settings, Setting{Key: key, Node: node}, compareSettings)
	if !isFound {
		return ""
	}
	return m.Settings[index].Value
}

// ListMemberSettings returns a copy of Settings without those of removed nodes.
func (m *Map) ListMemberSettings() []Setting {
	return slices.DeleteFunc(slices.Clone(m.Settings), func(setting Setting) bool {
		return setting.Node != NoNode && m.Nodes[setting.Node].State == StateRemoved
	})
}

// PutSetting adds or replaces a setting of a Clone. An empty Value removes it.
func (m *Map) PutSetting(setting Setting) {
	index, isFound := slices.BinarySearchFunc(m.Settings, setting, compareSettings)
	if isFound {
		m.Settings = slices.Delete(m.Settings, index, index+1)
	}
	if setting.Value != "" {
		m.Settings = slices.Insert(m.Settings, index, setting)
	}
}

func (m *Map) validateSettings() error {
	for index, setting := range m.Settings {
		switch {
		case setting.Key == "" || setting.Value == "":
			return fmt.Errorf("setting key=%q value=%q: neither may be empty", setting.Key, setting.Value)
		case setting.Node != NoNode && !m.hasNode(setting.Node):
			return fmt.Errorf("setting key=%q: node=%d is outside [0, %d)", setting.Key, setting.Node, len(m.Nodes))
		case index > 0 && compareSettings(m.Settings[index-1], setting) >= 0:
			return fmt.Errorf("setting key=%q node=%d is repeated or out of order", setting.Key, setting.Node)
		}
	}
	return nil
}

package protocol

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// KeyStripeWidth is the key of the width of the groups that take uploads.
const KeyStripeWidth = "stripe.width"

// maxSettingBytes bounds a key and a value in a request, which errors quote.
const maxSettingBytes = 256

// Settings are new values for the cluster map, by the key of the configuration file. Each is valid, and has the text
// of config.Setting. An empty value, which is null in JSON, unsets its key. KeyStripeWidth is the only key or absent.
type Settings map[string]string

// GetStripeWidth returns nil unless the width is set.
func (settings Settings) GetStripeWidth() *int {
	width, err := strconv.Atoi(settings[KeyStripeWidth])
	if err != nil {
		return nil
	}
	return &width
}

// HasLiveKeys reports whether the settings are those of clustermap.Map.Settings.
func (settings Settings) HasLiveKeys() bool {
	return len(settings) > 0 && settings.GetStripeWidth() == nil
}

// ParseSettings parses assignments of the form KEY=VALUE, by the rules of the configuration.
func ParseSettings(assignments []string) (Settings, error) {
	settings := Settings{}
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, fmt.Errorf("cluster set %q: expected KEY=VALUE", assignment)
		}
		if err := settings.addValue(key, &value); err != nil {
			return nil, fmt.Errorf("cluster set: %w", err)
		}
	}
	return settings, nil
}

// ParseUnsetKeys returns the Settings that unset keys.
func ParseUnsetKeys(keys []string) (Settings, error) {
	settings := Settings{}
	for _, key := range keys {
		if err := settings.addValue(key, nil); err != nil {
			return nil, fmt.Errorf("cluster unset: %w", err)
		}
	}
	return settings, nil
}

// addValue validates and normalizes one assignment. A nil value unsets key.
func (settings Settings) addValue(key string, value *string) error {
	if len(key) > maxSettingBytes || value != nil && len(*value) > maxSettingBytes {
		return fmt.Errorf("a key or a value exceeds maxBytes=%d", maxSettingBytes)
	}
	key = config.NormalizeKey(key)
	if err := settings.checkNewKey(key); err != nil {
		return err
	}
	if value == nil && key == KeyStripeWidth {
		return errors.New(KeyStripeWidth + " cannot be unset, because a raise is permanent")
	}
	if value == nil {
		settings[key] = ""
		return nil
	}
	if strings.TrimSpace(*value) == "" {
		return fmt.Errorf("%s has an empty value; `coralreel cluster unset %[1]s` removes the cluster's value", key)
	}
	parsed, err := new(config.Config).WithValue(key, *value, config.SourceCluster)
	settings[key] = parsed.FormatValue(key)
	return err
}

func (settings Settings) checkNewKey(key string) error {
	if err := config.CheckKey(key); err != nil {
		return err
	}
	switch _, isRepeated := settings[key]; {
	case key != KeyStripeWidth && !config.IsLiveKey(key):
		return fmt.Errorf("%s cannot change without a restart: set it in the configuration file of each process, and restart that; "+
			"the keys of `cluster set` are %s and %s", key, strings.Join(config.ListLiveKeys(), ", "), KeyStripeWidth)
	case isRepeated:
		return fmt.Errorf("key %q is named twice", key)
	case len(settings) > 0 && (key == KeyStripeWidth || !settings.HasLiveKeys()):
		return errors.New(KeyStripeWidth + " cannot be combined with other keys, because its change is permanent")
	}
	return nil
}

// MarshalJSON writes null for a key to unset.
func (settings Settings) MarshalJSON() ([]byte, error) {
	values := map[string]*string{}
	for key, value := range settings {
		values[key] = nil
		if value != "" {
			values[key] = &value
		}
	}
	return json.Marshal(values)
}

// UnmarshalJSON takes a string, a number, a boolean or null for each key, and fails unless all are valid.
func (settings *Settings) UnmarshalJSON(data []byte) error {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(data, &values); err != nil {
		return errors.New("settings must be an object with a value for each key")
	}
	*settings = Settings{}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		var value *string
		if err := json.Unmarshal(values[key], &value); err != nil {
			value = new(string(values[key])) // A number or a boolean. No key accepts the text of another JSON type.
		}
		if err := settings.addValue(key, value); err != nil {
			return fmt.Errorf("settings: %w", err)
		}
	}
	return nil
}

// SettingChange is the effect of a plan on one setting. The values have the syntax of the configuration file.
// An empty one means that the cluster map has none.
type SettingChange struct {
	Key      string `json:"key"`
	Node     string `json:"node,omitempty"` // empty for every node and controller
	OldValue string `json:"old_value"`
	NewValue string `json:"new_value"`
	// Effects are sentences for the operator.
	Effects []string `json:"effects,omitempty"`
}

// Rollout says which of the processes that a change of settings concerns have applied it.
type Rollout struct {
	ConfirmedCount int `json:"confirmed_count"`
	// Unconfirmed processes have not answered. Each applies the change when it receives the map.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
	// Rejected has the reason of each process that cannot use a value.
	Rejected map[string]string `json:"rejected,omitempty"`
}

// SettingsCheck asks a process to apply the map of at least Epoch, which the sender has. The reply has the values of
// Proposed that the process would reject or, if Proposed is empty, those of its map that it has rejected.
type SettingsCheck struct {
	Epoch    clustermap.Epoch `json:"epoch"`
	Proposed Settings         `json:"proposed,omitempty"`
}

// Rejections has, by key, the reason why a process cannot use a value of the cluster.
type Rejections map[string]string

// SettingsReport is the body of GET /v1/cluster/settings.
type SettingsReport struct {
	Name       string           `json:"name"`
	Epoch      clustermap.Epoch `json:"epoch"` // of the map whose settings are applied
	Settings   []config.Setting `json:"settings"`
	Rejections Rejections       `json:"rejections,omitempty"`
}

// SettingsSummary is what the status needs of one process to find drift.
type SettingsSummary struct {
	// Shared has the values that should be equal on all processes, and Sized those that should be equal on nodes with
	// equal Hardware. Both omit a value that the cluster map has for this node alone.
	Shared     map[string]string `json:"shared,omitempty"`
	Sized      map[string]string `json:"sized,omitempty"`
	Hardware   string            `json:"hardware,omitempty"`
	Rejections Rejections        `json:"rejections,omitempty"`
}

package protocol

import (
	"fmt"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/platform/config"
)

// KeyStripeWidth is the key of the width of the groups that take uploads.
const KeyStripeWidth = "stripe.width"

// Settings are new values of the settings that the cluster map holds. A nil field stays as it is.
// Each JSON name is the key of the configuration file.
type Settings struct {
	StripeWidth *int `json:"stripe.width,omitempty"`
}

// SettingChange is the effect of a plan on one setting. The values have the syntax of the configuration file.
type SettingChange struct {
	Key      string `json:"key"`
	OldValue string `json:"old_value"`
	NewValue string `json:"new_value"`
	// Effects are sentences for the operator.
	Effects []string `json:"effects,omitempty"`
}

// ParseSettings parses assignments of the form KEY=VALUE, by the rules of the configuration.
func ParseSettings(assignments []string) (Settings, error) {
	values, err := config.ParseAssignments("cluster set", assignments)
	if err != nil {
		return Settings{}, err
	}
	parsed := config.Default()
	if err := parsed.Apply(values, ""); err != nil {
		return Settings{}, err
	}
	var settings Settings
	for _, key := range slices.Sorted(maps.Keys(values)) {
		switch key {
		case KeyStripeWidth:
			settings.StripeWidth = &parsed.Stripe.Width
		default:
			return Settings{}, fmt.Errorf("%s cannot change without a restart: set it in the configuration files; "+
				"the keys of `cluster set` are: %s", key, KeyStripeWidth)
		}
	}
	return settings, nil
}

package clustermap_test

import (
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestInvalidSettingsAreRejected(t *testing.T) {
	for expectedText, damageMap := range map[string]func(*clustermap.Map){
		"neither may be empty": func(m *clustermap.Map) { m.Settings[0].Value = "" },
		"node=9 is outside":    func(m *clustermap.Map) { m.Settings[0].Node = 9 },
		"is repeated":          func(m *clustermap.Map) { m.Settings = append(m.Settings, m.Settings[0]) },
	} {
		damaged := createMap(t, 3, 3).Clone()
		damaged.PutSetting(clustermap.Setting{Key: "a", Node: clustermap.NoNode, Value: "1"})
		damageMap(damaged)
		if _, err := clustermap.Decode(damaged.Encode()); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("err=%v expectedText=%q", err, expectedText)
		}
	}
}

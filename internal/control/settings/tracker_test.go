package settings

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// newTestTracker returns the tracker of the node at index 0, which has 8 GiB of memory.
func newTestTracker(t *testing.T, setters map[string]Setter) *Tracker {
	local := config.Default()
	local.Name = "east-0"
	return NewTracker(membershiptest.OpenStore(t, membershiptest.CreateMap(t, 3)),
		Options{Local: local, Setters: setters, MemoryBytes: 8 << 30, Logger: slog.New(slog.DiscardHandler)})
}

func installSetting(t *testing.T, tracker *Tracker, setting clustermap.Setting) protocol.Rejections {
	next := membershiptest.AdvanceMap(tracker.store.GetMap())
	next.PutSetting(setting)
	testsupport.RequireSuccess(t, tracker.store.Install(next))
	return tracker.CheckSettings(protocol.SettingsCheck{})
}

func TestEffectiveValueIsFirstUsableOne(t *testing.T) {
	const key, all = config.KeyCacheMemoryBytes, clustermap.NoNode
	var setValues []string
	tracker := newTestTracker(t, map[string]Setter{key: func(next *config.Config) error {
		if next.Cache.MemoryBytes == 5<<30 {
			return errors.New("injected error")
		}
		setValues = append(setValues, next.FormatValue(key))
		return nil
	}})
	for _, step := range []struct {
		node                 clustermap.NodeIndex
		value, expectedValue string
		expectedSource       config.Source
		expectedRejection    string
	}{
		{all, "1GiB", "1GiB", config.SourceCluster, ""},
		{1, "3GiB", "1GiB", config.SourceCluster, ""},
		{0, "2GiB", "2GiB", config.SourceClusterNode, ""},
		{all, "7GiB", "2GiB", config.SourceClusterNode, ""},
		{0, "", "256MiB", config.SourceDefault, "exceeds 75%"},
		{all, "6GiB", "6GiB", config.SourceCluster, ""},
		{0, "5GiB", "6GiB", config.SourceCluster, "injected error"},
		{0, "large", "6GiB", config.SourceCluster, "invalid value"},
		{0, "", "6GiB", config.SourceCluster, ""},
		{all, "", "256MiB", config.SourceDefault, ""},
	} {
		rejection := installSetting(t, tracker, clustermap.Setting{Key: key, Node: step.node, Value: step.value})[key]
		expected := config.Setting{Key: key, Value: step.expectedValue, Source: step.expectedSource, IsLive: true}
		if !slices.Contains(tracker.GetReport().Settings, expected) {
			t.Fatalf("step=%+v: report=%+v", step, tracker.GetReport())
		}
		if !strings.Contains(rejection, step.expectedRejection) || (rejection == "") != (step.expectedRejection == "") {
			t.Fatalf("step=%+v: rejection=%q", step, rejection)
		}
		if _, isCompared := tracker.GetSummary().Sized[key]; isCompared == (step.expectedSource == config.SourceClusterNode) {
			t.Fatalf("step=%+v: isCompared=%v", step, isCompared)
		}
	}
	if expected := []string{"1GiB", "2GiB", "256MiB", "6GiB", "256MiB"}; !slices.Equal(setValues, expected) {
		t.Errorf("setValues=%q, expected %q", setValues, expected)
	}
}

func TestKeyOfLaterReleaseIsRejectedAlone(t *testing.T) {
	tracker := newTestTracker(t, nil)
	installSetting(t, tracker, clustermap.Setting{Key: "future.key", Node: clustermap.NoNode, Value: "1"})
	rejections := installSetting(t, tracker, clustermap.Setting{Key: config.KeyUploadMaxBytes, Node: clustermap.NoNode, Value: "9"})
	if len(rejections) != 1 || rejections["future.key"] == "" || tracker.GetConfig().Upload.MaxBytes != 9 {
		t.Errorf("rejections=%q maxBytes=%d", rejections, tracker.GetConfig().Upload.MaxBytes)
	}
}

// A new key must be given a class.
func TestEveryKeyIsComparedOrBelongsToOneProcess(t *testing.T) {
	for _, key := range config.ListKeys() {
		isLocal := slices.ContainsFunc([]string{"name", "_address", "_file", "_directory", "_directories", "_limit_bytes", protocol.KeyStripeWidth},
			func(suffix string) bool { return strings.HasSuffix(key, suffix) })
		if isCompared := slices.Contains(slices.Concat(sharedKeys, sizedKeys), key); isCompared == isLocal {
			t.Errorf("key=%s isCompared=%v isLocal=%v", key, isCompared, isLocal)
		}
	}
}

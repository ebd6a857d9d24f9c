package localrun

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/loadgentest"
)

// mockControl records its calls, and applies faults to the mock cluster.
type mockControl struct {
	cluster *loadgentest.Cluster
	calls   []string
}

func (control *mockControl) applyAction(action string, names []string, apply func(*loadgentest.Node)) error {
	for _, node := range control.cluster.Nodes {
		if slices.Contains(names, node.Name) {
			control.calls = append(control.calls, action+" "+node.Name)
			apply(node)
		}
	}
	return nil
}

func (*mockControl) GetState() (devcluster.State, error) { return devcluster.State{}, nil }

func (control *mockControl) Kill(_ context.Context, names ...string) error {
	return control.applyAction("kill", names, (*loadgentest.Node).Kill)
}

func (control *mockControl) Pause(_ context.Context, names ...string) error {
	return control.applyAction("pause", names, (*loadgentest.Node).Pause)
}

func (control *mockControl) Resume(_ context.Context, names ...string) error {
	return control.applyAction("resume", names, func(*loadgentest.Node) {})
}

func (control *mockControl) Restart(_ context.Context, names ...string) error {
	return control.applyAction("restart", names, func(*loadgentest.Node) {})
}

func TestFaultHitsTheBusiestNodeAndIsUndone(t *testing.T) {
	for faultName, undoName := range map[string]string{"kill": "restart", "pause": "resume"} {
		t.Run(faultName, func(t *testing.T) {
			t.Parallel()
			cluster := loadgentest.NewCluster(t, 3, "east", "west")
			busiest := cluster.Nodes[4]
			busiest.Intercept(func(w http.ResponseWriter, request *http.Request, next http.Handler) {
				busiest.ReadCount.Add(1000) // one CPU-second
				next.ServeHTTP(w, request)
			})
			options := loadgen.Options{
				Target: cluster.GetTarget(), Shard: loadgen.Shard{Count: 1}, Logger: slog.New(slog.DiscardHandler),
				Library:  loadgen.NewLibrary(1, loadgen.SizeSmall, loadgen.LibraryShape{HotCount: 3}, loadgen.Shard{Count: 1}),
				Workload: loadgen.Workload{Pattern: loadgen.PatternHot, Rate: 100, WarmUp: time.Second, Duration: loadgen.WindowLength + time.Second},
			}
			batch := loadgen.Batch{Target: options.Target, Library: options.Library, Concurrency: 1, Logger: options.Logger}
			if err := batch.UploadVideos(t.Context()); err != nil {
				t.Fatal(err)
			}
			control := &mockControl{cluster: cluster}
			result, err := Run(t.Context(), options, Options{Cluster: control, FaultName: faultName})
			if err != nil {
				t.Fatal(err)
			}
			if expected := []string{faultName + " west-1", undoName + " west-1"}; !slices.Equal(control.calls, expected) {
				t.Errorf("calls=%q expected=%q", control.calls, expected)
			}
			held := result.Summary.Kinds["held"]
			if len(result.Failures) > 0 || held.RequestCount == 0 || held.Regions["west"].RequestCount != held.RequestCount ||
				result.Fault.HeldVideoCount != 3 || result.Processes["west-1"].CPUSeconds < 1 {
				t.Errorf("report:\n%s", loadgen.FormatReport(result))
			}
		})
	}
}

package devcluster

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/spf13/pflag"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

// The fake nodes share these files in their working directory, which is the cluster's.
const (
	fakeMapFile     = "fake.map"
	fakeVideoPrefix = "video-"
)

// TestMain lets the test binary act as the coralreel executable, with fake nodes and controllers.
func TestMain(m *testing.M) {
	var err error
	switch arguments := append(os.Args[1:], ""); arguments[0] {
	case "dev":
		err = netsim.Run(context.Background(), arguments[2], slog.Default())
	case string(kindNode), string(kindController):
		err = runFakeProcess(processKind(arguments[0]))
	default:
		m.Run()
		return
	}
	fmt.Println(err)
	os.Exit(1)
}

// fakeReport is what a fake process answers on each of its listeners.
type fakeReport struct {
	Config    config.Config
	Arguments []string
}

func runFakeProcess(kind processKind) error {
	flags := pflag.NewFlagSet("", pflag.ExitOnError)
	configPath, overrides := flags.String("config", "", ""), flags.StringArray("set", nil, "")
	isInitializing, isReplacing := flags.Bool("initialize", false, ""), flags.Bool("replace", false, "")
	_ = flags.Parse(os.Args[2:])
	configuration, err := config.Load(*configPath, *overrides)
	if err != nil {
		return err
	}
	directories := []string{configuration.Controller.DataDirectory}
	addresses := []string{configuration.Network.ListenAddress}
	if kind == kindNode {
		if configuration.Log.Level == slog.LevelError { // A test's way to inject a failure.
			return errors.New("injected startup failure")
		}
		directories = slices.Concat(configuration.Storage.FastDirectories, configuration.Storage.CapacityDirectories)
		addresses = append(addresses, configuration.HTTP.ListenAddress, configuration.Admin.ListenAddress)
	}
	for _, directory := range directories {
		if isEmpty := isEmptyDirectory(directory); isEmpty != (*isInitializing || *isReplacing) {
			return fmt.Errorf("directory=%s isEmpty=%t contradicts the flags", directory, isEmpty)
		}
		if err := os.WriteFile(filepath.Join(directory, "format"), nil, 0o600); err != nil {
			return err
		}
	}
	failure := make(chan error)
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		go func() { failure <- http.Serve(listener, newFakeHandler(configuration)) }()
	}
	return <-failure
}

func newFakeHandler(configuration config.Config) http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, status int, respond func(*http.Request) ([]byte, error)) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			body, err := respond(request)
			if err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
				return
			}
			writer.WriteHeader(status)
			_, _ = writer.Write(body)
		})
	}
	handle("GET /", http.StatusOK, func(*http.Request) ([]byte, error) {
		return json.Marshal(fakeReport{Config: configuration, Arguments: os.Args})
	})
	handle("GET /metrics", http.StatusOK, func(*http.Request) ([]byte, error) {
		return []byte("# TYPE coralreel_unready_groups gauge\ncoralreel_unready_groups 0\n"), nil
	})
	handle("POST /v1/videos", http.StatusCreated, func(request *http.Request) ([]byte, error) {
		id := rand.Text()
		content, err := io.ReadAll(request.Body)
		return fmt.Appendf(nil, `{"id":%q}`, id), errors.Join(err, os.WriteFile(fakeVideoPrefix+id, content, 0o600))
	})
	handle("GET /v1/videos/{id}", http.StatusOK, func(request *http.Request) ([]byte, error) {
		return os.ReadFile(fakeVideoPrefix + request.PathValue("id"))
	})
	handle("DELETE /v1/videos/{id}", http.StatusNoContent, func(request *http.Request) ([]byte, error) {
		return nil, os.Remove(fakeVideoPrefix + request.PathValue("id"))
	})
	handle("GET /v1/cluster/map", http.StatusOK, func(*http.Request) ([]byte, error) { return readFakeMap(configuration) })
	handle("POST /v1/cluster/changes", http.StatusOK, func(request *http.Request) ([]byte, error) {
		return nil, applyFakeChange(configuration, request.Body)
	})
	return mux
}

func readFakeMap(configuration config.Config) ([]byte, error) {
	if encodedMap, err := os.ReadFile(fakeMapFile); err == nil {
		return encodedMap, nil
	}
	return os.ReadFile(configuration.MapFile)
}

func applyFakeChange(configuration config.Config, body io.Reader) error {
	var request protocol.ChangeRequest
	if err := json.NewDecoder(body).Decode(&request); err != nil {
		return err
	}
	var change placement.Change
	for _, node := range request.Add {
		endpoint := clustermap.Endpoint{Address: node.Address, ExternalAddress: node.ExternalAddress}
		change.Add = append(change.Add, placement.NodeSpec{Name: node.Name, Region: node.Region, Endpoint: endpoint})
	}
	encodedMap, err := readFakeMap(configuration)
	if err != nil {
		return err
	}
	current, err := clustermap.Decode(encodedMap)
	if err != nil {
		return err
	}
	plan, err := placement.PlanChange(current, change)
	if err != nil {
		return err
	}
	return renameio.WriteFile(fakeMapFile, plan.Map.Encode(), 0o600)
}

package netsim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"
)

const (
	reloadPath     = "/reload"
	controlTimeout = 30 * time.Second
)

// ErrRejected means that a simulator could not apply its configuration file.
var ErrRejected = errors.New("configuration rejected")

// Config is the JSON file from which a simulator process runs. Reload applies Bandwidth, Routes and Cuts only.
type Config struct {
	ControlAddress string        `json:"control_address"`
	RoundTrip      time.Duration `json:"round_trip_nanoseconds"`
	SchedulePath   string        `json:"schedule_path"` // of the Schedule that all simulators of a cluster map
	Bandwidth      Bandwidth     `json:"bits_per_second"`
	Routes         []Route       `json:"routes"`
	Cuts           Cuts          `json:"cuts"`
}

// Run simulates the network of the file at configPath until ctx ends. The control
// listener needs no authentication, because a request can only make it reread that file.
func Run(ctx context.Context, configPath string, logger *slog.Logger) error {
	config, err := readConfig(configPath)
	if err != nil {
		return err
	}
	schedule, err := mapSchedule(config.SchedulePath)
	if err != nil {
		return err
	}
	simulator := New(config.RoundTrip, schedule, logger)
	defer simulator.Close()
	simulator.SetBandwidth(config.Bandwidth)
	if err := simulator.Apply(config.Routes, config.Cuts); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.ControlAddress)
	if err != nil {
		return fmt.Errorf("open control listener: %w", err)
	}
	server := &http.Server{Handler: newReloadHandler(simulator, configPath), ReadTimeout: controlTimeout}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return fmt.Errorf("serve control listener: %w", err)
	case <-ctx.Done():
		return server.Shutdown(context.WithoutCancel(ctx))
	}
}

func newReloadHandler(simulator *Simulator, configPath string) http.Handler {
	var mutex sync.Mutex // keeps an older file from being applied after a newer one
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+reloadPath, func(writer http.ResponseWriter, _ *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		config, err := readConfig(configPath)
		if err == nil {
			simulator.SetBandwidth(config.Bandwidth)
			err = simulator.Apply(config.Routes, config.Cuts)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
	return mux
}

func readConfig(path string) (Config, error) {
	var config Config
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &config)
	}
	if err != nil {
		return Config{}, fmt.Errorf("read network configuration: path=%q: %w", path, err)
	}
	return config, nil
}

// Reload returns once the simulator at controlAddress has applied its configuration file.
func Reload(ctx context.Context, controlAddress string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+controlAddress+reloadPath, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := (&http.Client{Timeout: controlTimeout}).Do(request)
	if err != nil {
		return fmt.Errorf("reload network simulator: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		detail, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
		return fmt.Errorf("reload network simulator: %w: status=%d: %s", ErrRejected, response.StatusCode, detail)
	}
	return nil
}

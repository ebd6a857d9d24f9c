package devcluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// DefaultDirectory holds a local cluster unless a command names another directory.
const DefaultDirectory = ".coralreel"

const stateFileName = "cluster.json"

// State is the content of cluster.json, the description of a local cluster for
// other programs. A PID is 0 for a stopped process.
type State struct {
	Token       string            `json:"token"`
	UploadToken string            `json:"upload_token"`
	CAFile      string            `json:"ca_file,omitempty"` // if the public listeners serve TLS
	Regions     []string          `json:"regions"`
	Nodes       []NodeState       `json:"nodes"`
	Controllers []ControllerState `json:"controllers"`
	OtherPIDs   []int             `json:"other_pids"`
	S3          *S3State          `json:"s3,omitempty"`
}

// NodeState describes one node of a local cluster.
type NodeState struct {
	Name              string `json:"name"`
	Region            string `json:"region"`
	URL               string `json:"url"`
	AdminURL          string `json:"admin_url"`
	PID               int    `json:"pid"`
	FastDirectory     string `json:"fast_directory"`
	CapacityDirectory string `json:"capacity_directory"`
	ConfigFile        string `json:"config_file"`
	LogFile           string `json:"log_file"`
	IsRemoved         bool   `json:"removed,omitempty"`
}

// ControllerState describes one controller of a local cluster.
type ControllerState struct {
	Name          string `json:"name"`
	Region        string `json:"region"`
	MetricsURL    string `json:"metrics_url"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_directory"`
	ConfigFile    string `json:"config_file"`
	LogFile       string `json:"log_file"`
}

// ReadState reads cluster.json as the last command wrote it. If directory holds
// no cluster, the error wraps fs.ErrNotExist.
func ReadState(directory string) (State, error) {
	var state State
	if err := readJSON(filepath.Join(directory, stateFileName), &state); err != nil {
		return State{}, fmt.Errorf("read local cluster: directory=%q: %w", directory, err)
	}
	return state, nil
}

func (c *Cluster) buildState(m *manifest) (State, error) {
	authority, err := c.loadAuthority()
	if err != nil {
		return State{}, err
	}
	state := State{Token: authority.GetAdminToken(), UploadToken: authority.GetUploadToken(), Regions: regionNames[:], OtherPIDs: []int{}}
	if m.UsesTLS {
		state.CAFile = c.layout.getCAPath()
	}
	for _, p := range m.Processes {
		pid, err := readPID(c.layout.getPIDPath(p))
		if err != nil {
			return State{}, err
		}
		switch directories := c.layout.getDataDirectories(p); {
		case p.Kind == kindNode:
			state.Nodes = append(state.Nodes, NodeState{
				Name: p.Name, Region: regionNames[p.Region], URL: p.getURL(), AdminURL: p.getAdminURL(), PID: pid,
				FastDirectory: directories[0], CapacityDirectory: directories[1],
				ConfigFile: c.layout.getConfigPath(p), LogFile: c.layout.getLogPath(p), IsRemoved: p.IsRemoved,
			})
		case p.Kind == kindController:
			state.Controllers = append(state.Controllers, ControllerState{
				Name: p.Name, Region: regionNames[p.Region], MetricsURL: "http://" + p.getMetricsAddress() + "/metrics", PID: pid, DataDirectory: directories[0],
				ConfigFile: c.layout.getConfigPath(p), LogFile: c.layout.getLogPath(p),
			})
		case p.Kind == kindGateway:
			c.addGateway(&state, p, pid)
		case pid != 0:
			state.OtherPIDs = append(state.OtherPIDs, pid)
		}
	}
	return state, nil
}

// CountRunningProcesses counts the nodes, controllers and other processes that have a PID.
func (state State) CountRunningProcesses() int {
	count := len(state.OtherPIDs)
	for _, node := range state.Nodes {
		count += min(node.PID, 1)
	}
	for _, controller := range state.Controllers {
		count += min(controller.PID, 1)
	}
	for _, gateway := range cmp.Or(state.S3, &S3State{}).Gateways {
		count += min(gateway.PID, 1)
	}
	return count
}

func readJSON(path string, target any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, target); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

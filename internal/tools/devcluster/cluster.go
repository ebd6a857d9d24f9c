package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
)

const (
	clusterLockName   = "cluster.lock"
	lockTimeout       = 5 * time.Minute
	lockRetryInterval = 10 * time.Millisecond
)

// Cluster is a handle to a cluster's directory. Any number of handles, in any
// number of processes, may be used concurrently.
type Cluster struct {
	layout     layout
	executable string
}

// Open returns a handle to the existing cluster in directory, running or not.
func Open(directory string) (*Cluster, error) {
	absoluteDirectory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{layout: layout(absoluteDirectory)}
	if _, err := cluster.readManifest(); err != nil {
		return nil, err
	}
	return cluster, nil
}

// WithExecutable returns a handle that starts processes from executable instead of the one last used.
func (c *Cluster) WithExecutable(executable string) *Cluster {
	return &Cluster{layout: c.layout, executable: executable}
}

// GetState updates cluster.json with the processes that are running now, and returns it.
func (c *Cluster) GetState() (State, error) {
	if err := c.updateManifest(context.Background(), func(*manifest) error { return nil }); err != nil {
		return State{}, err
	}
	return ReadState(string(c.layout))
}

// updateManifest runs action under the cluster lock. It then stores the manifest and
// cluster.json even if action failed, because processes may have started or stopped.
func (c *Cluster) updateManifest(ctx context.Context, action func(*manifest) error) error {
	return c.withLock(ctx, clusterLockName, func() error {
		m, err := c.readManifest()
		if err != nil {
			return err
		}
		m.Executable = cmp.Or(c.executable, m.Executable)
		return errors.Join(action(m), c.saveManifest(m))
	})
}

func (c *Cluster) withLock(ctx context.Context, name string, action func() error) error {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	lock := flock.New(c.layout.getPath("run", name))
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return fmt.Errorf("wait for other commands: lock=%q: %w", lock.Path(), err)
	}
	defer lock.Close()
	return action()
}

func (c *Cluster) readManifest() (*manifest, error) {
	var m manifest
	err := readJSON(c.layout.getManifestPath(), &m)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no local cluster in directory %q ('coralreel dev up' creates one): %w", c.layout, fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
	}
	if m.Version != manifestVersion {
		return nil, fmt.Errorf("read %s: version=%d, expected %d", c.layout.getManifestPath(), m.Version, manifestVersion)
	}
	return &m, nil
}

func (c *Cluster) saveManifest(m *manifest) error {
	c.clearUsedFormatFlags(m.Processes)
	if err := writeJSON(c.layout.getManifestPath(), m); err != nil {
		return err
	}
	state, err := c.buildState(m)
	if err != nil {
		return err
	}
	return writeJSON(c.layout.getPath(stateFileName), state)
}

// clearUsedFormatFlags withdraws the permission to format from processes that have done so.
func (c *Cluster) clearUsedFormatFlags(processes []*process) {
	for _, p := range processes {
		if p.FormatFlag != "" && !slices.ContainsFunc(c.layout.getDataDirectories(p), isEmptyDirectory) {
			p.FormatFlag = ""
		}
	}
}

func isEmptyDirectory(directory string) bool {
	entries, _ := os.ReadDir(directory)
	return len(entries) == 0
}

// writeJSON replaces the file atomically, unless it already has that content. It may hold a token.
func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	data = append(data, '\n')
	if existing, _ := os.ReadFile(path); bytes.Equal(existing, data) {
		return nil
	}
	return renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// ConfigFileName is the configuration file in the directory of a process.
const ConfigFileName = "coralreel.toml"

const (
	credentialsDirectoryName = "credentials"
	mapFileName              = "bootstrap.map"
	hostFileName             = "host"
	// Writing a directory mostly waits for fsync, which the file system batches.
	maxConcurrentWrites = 32
)

// GetAuthorityDirectory returns the directory of the cluster's secrets.
func GetAuthorityDirectory(outputDirectory string) string {
	return filepath.Join(outputDirectory, "authority")
}

// GetNodeDirectory returns the directory of the named node.
func GetNodeDirectory(outputDirectory, name string) string {
	return filepath.Join(outputDirectory, "nodes", name)
}

// GetControllerDirectory returns the directory of the named controller.
func GetControllerDirectory(outputDirectory, name string) string {
	return filepath.Join(outputDirectory, "controllers", name)
}

// IssuedProcess names a process and the directory that was written for it.
type IssuedProcess struct {
	Name      string `json:"name"`
	Directory string `json:"directory"`
}

// Deployment is the result of CreateCluster.
type Deployment struct {
	StripeLayout
	Processes []IssuedProcess `json:"processes"`
}

// CreateCluster generates the secrets and the first map of a new cluster, and writes them to
// outputDirectory, which must be absent or empty. Unless predecessorAuthorityDirectory is empty, it
// reuses the cluster key there, so that the predecessor's videos can be imported.
func CreateCluster(topology Topology, outputDirectory, predecessorAuthorityDirectory string) (*Deployment, error) {
	clusterPlan, err := buildPlan(topology)
	if err != nil {
		return nil, fmt.Errorf("invalid topology: %w", err)
	}
	clusterPlan.cluster.ClusterID = strings.ToLower(rand.Text())
	clusterMap, err := placement.CreateMap(clusterPlan.cluster)
	if err != nil {
		return nil, fmt.Errorf("invalid topology for stripe.width=%d: %w", clusterPlan.cluster.Width, err)
	}
	if entries, _ := os.ReadDir(outputDirectory); len(entries) > 0 {
		return nil, fmt.Errorf("output directory %q is not empty, and secrets are never overwritten: %w", outputDirectory, fs.ErrExist)
	}
	err = publishDirectory(outputDirectory, func(stagingDirectory string) error {
		authority, err := createAuthority(GetAuthorityDirectory(stagingDirectory), predecessorAuthorityDirectory)
		if err != nil {
			return err
		}
		return errors.Join(
			writeProcesses(authority, clusterPlan.processes, clusterMap.Encode(), stagingDirectory),
			clusterPlan.writeRegionManifests(stagingDirectory))
	})
	if err != nil {
		return nil, err
	}
	return &Deployment{describeStripeLayout(clusterPlan.cluster, clusterMap), listIssued(clusterPlan.processes, outputDirectory)}, nil
}

func createAuthority(directory, predecessorDirectory string) (*secrets.Authority, error) {
	if predecessorDirectory == "" {
		return secrets.CreateAuthority(directory)
	}
	return secrets.CreateSuccessorAuthority(directory, predecessorDirectory)
}

func listIssued(processes []processPlan, outputDirectory string) []IssuedProcess {
	issued := make([]IssuedProcess, len(processes))
	for index, process := range processes {
		issued[index] = IssuedProcess{Name: process.name, Directory: filepath.Join(outputDirectory, process.directory)}
	}
	return issued
}

func writeProcesses(authority *secrets.Authority, processes []processPlan, encodedMap []byte, outputDirectory string) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentWrites)
	for _, process := range processes {
		group.Go(func() error {
			return publishDirectory(filepath.Join(outputDirectory, process.directory), func(stagingDirectory string) error {
				return writeProcess(authority, process, encodedMap, stagingDirectory)
			})
		})
	}
	return group.Wait()
}

func writeProcess(authority *secrets.Authority, process processPlan, encodedMap []byte, directory string) error {
	return errors.Join(
		authority.IssueCredentials(process.name, filepath.Join(directory, credentialsDirectoryName)),
		process.listener.issueCertificate(authority, directory),
		writeSettings(config.Merge(process.settings, process.listener.settings), directory),
		writeFile(directory, mapFileName, encodedMap),
		process.writeDeploymentFiles(directory, encodedMap))
}

// writeDeploymentFiles writes the files that tell the operator's tools where the process runs.
func (process processPlan) writeDeploymentFiles(directory string, encodedMap []byte) error {
	return errors.Join(writeFile(directory, hostFileName, []byte(process.host+"\n")), process.workload.writeManifests(directory, encodedMap))
}

func writeSettings(settings config.Values, directory string) error {
	encodedSettings, err := settings.Encode()
	if err != nil {
		return fmt.Errorf("encode configuration: name=%v: %w", settings["name"], err)
	}
	return writeFile(directory, ConfigFileName, encodedSettings)
}

// writeFile atomically creates or replaces a file that has no secret.
func writeFile(directory, name string, contents []byte) error {
	return renameio.WriteFile(filepath.Join(directory, name), contents, 0o644, renameio.WithTempDir(directory))
}

// publishDirectory fills a private staging directory and durably renames it to directory.
func publishDirectory(directory string, fill func(stagingDirectory string) error) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	parentDirectory := filepath.Dir(directory)
	if err := os.MkdirAll(parentDirectory, 0o755); err != nil {
		return err
	}
	stagingDirectory, err := os.MkdirTemp(parentDirectory, ".staging-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(stagingDirectory)
	if err := fill(stagingDirectory); err != nil {
		return err
	}
	// Unlike os.Rename, rename(2) replaces an empty directory. It replaces nothing else.
	if err := errors.Join(fsutil.SyncDirectory(stagingDirectory), syscall.Rename(stagingDirectory, directory)); err != nil {
		return fmt.Errorf("create directory %q: %w", directory, err)
	}
	return fsutil.SyncDirectory(parentDirectory)
}

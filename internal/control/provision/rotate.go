package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// rotationMarkerName is a file of the output directory. It exists while a process directory may lag behind the authority.
const rotationMarkerName = ".rotation-incomplete"

var errStepSkipped = errors.New("this step was NOT applied, because an earlier `coralreel secrets` command did not finish")

// RotateSecrets applies step to the authority of outputDirectory, and then reissues the credentials
// in the directory of every process. A nil step only reissues them. It returns the credentials directories.
// After an interrupted call, it fails without applying step, because that is usually a repetition.
func RotateSecrets(outputDirectory string, step func(*secrets.Authority) error) ([]IssuedProcess, error) {
	authority, err := lockAuthority(outputDirectory)
	if err != nil {
		return nil, fmt.Errorf("rotating secrets needs the output directory of the cluster: %w", err)
	}
	defer authority.Close()
	issued, err := listCredentialsDirectories(outputDirectory)
	if err != nil {
		return nil, err
	}
	markerPath := filepath.Join(outputDirectory, rotationMarkerName)
	_, err = os.Lstat(markerPath)
	wasInterrupted := err == nil
	if err := errors.Join(os.WriteFile(markerPath, nil, 0o600), fsutil.SyncDirectory(outputDirectory)); err != nil {
		return nil, err
	}
	if step != nil && !wasInterrupted {
		if err := step(authority.Authority); err != nil {
			return nil, errors.Join(err, os.Remove(markerPath))
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentWrites)
	for _, process := range issued {
		group.Go(func() error { return authority.IssueCredentials(process.Name, process.Directory) })
	}
	if err = group.Wait(); err == nil {
		err = os.Remove(markerPath)
	}
	switch isSkipped := step != nil && wasInterrupted; {
	case isSkipped && err != nil:
		return nil, fmt.Errorf("%w; run `coralreel secrets renew` once this error is resolved, and then repeat the step: %w", errStepSkipped, err)
	case isSkipped:
		return nil, fmt.Errorf("%w. Every process directory is now renewed: distribute those, and repeat each step whose change is missing from the authority", errStepSkipped)
	case err != nil:
		return nil, fmt.Errorf("the authority is up to date, but not every process directory; `coralreel secrets renew` completes them: %w", err)
	}
	return issued, nil
}

// CreateBrowserCA returns a certificate of the CA of outputDirectory that is valid only for the names of its nodes.
func CreateBrowserCA(outputDirectory string) (certificatePEM []byte, err error) {
	authority, err := lockAuthority(outputDirectory)
	if err != nil {
		return nil, fmt.Errorf("the CA certificate for browsers needs the output directory of the cluster: %w", err)
	}
	defer authority.Close()
	processes, err := listCredentialsDirectories(outputDirectory)
	if err != nil {
		return nil, err
	}
	var directories []string
	for _, process := range processes {
		directories = append(directories, process.Directory)
	}
	return authority.CreateBrowserCA(directories)
}

func listCredentialsDirectories(outputDirectory string) (processes []IssuedProcess, err error) {
	for _, parentDirectory := range []string{GetControllerDirectory(outputDirectory, ""), GetNodeDirectory(outputDirectory, "")} {
		entries, err := os.ReadDir(parentDirectory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), ".") {
				continue
			}
			// Unlike entry.IsDir, Stat follows a symbolic link.
			info, err := os.Stat(filepath.Join(parentDirectory, entry.Name()))
			if err != nil {
				return nil, fmt.Errorf("process=%q would keep its previous credentials: %w", entry.Name(), err)
			}
			if info.IsDir() {
				directory := filepath.Join(parentDirectory, entry.Name(), credentialsDirectoryName)
				processes = append(processes, IssuedProcess{Name: entry.Name(), Directory: directory})
			}
		}
	}
	if len(processes) == 0 {
		return nil, fmt.Errorf("output directory %q has no directory under nodes or controllers", outputDirectory)
	}
	return processes, nil
}

package node

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// A refusal must change no file. A formatted disk leaves the node its identity, and no claim that it has its former records.
func TestFormatDiskFormatsOnlyAnEmptyDirectory(t *testing.T) {
	const replaceDisk = "mv capacity former && mkdir capacity"
	mapFile := membershiptest.WriteMap(t, membershiptest.CreateMap(t, 3))
	for name, testCase := range map[string]struct{ command, argument, expectedError string }{
		"empty disk":                    {command: replaceDisk + " capacity/lost+found"},
		"trailing slash":                {command: replaceDisk, argument: "capacity/"},
		"interrupted format":            {command: replaceDisk + " && head -c 20 former/IDENTITY > capacity/IDENTITY.tmp"},
		"working disk":                  {command: "true", expectedError: "already formatted"},
		"other disk of the node":        {command: replaceDisk, argument: "fast", expectedError: "already formatted"},
		"link to the other disk":        {command: "rm -r capacity && ln -s fast capacity", expectedError: "already formatted"},
		"volume with a corrupt file":    {command: "echo > capacity/IDENTITY", expectedError: "already formatted"},
		"volume without its identity":   {command: "rm capacity/IDENTITY", expectedError: "not empty"},
		"disk with other files":         {command: replaceDisk + " && echo data > capacity/.hidden", expectedError: "not empty"},
		"directory that is not listed":  {command: "mkdir other", argument: "other", expectedError: "not one of this node's"},
		"subdirectory of a listed disk": {command: replaceDisk, argument: "capacity/data", expectedError: "not one of this node's"},
	} {
		t.Run(name, func(t *testing.T) {
			root, configuration := t.TempDir(), config.Default()
			configuration.MapFile = mapFile
			configuration.Storage.FastDirectories = []string{filepath.Join(root, "fast")}
			configuration.Storage.CapacityDirectories = []string{filepath.Join(root, "capacity")}
			runShell := func(script string) string {
				command := exec.Command("sh", "-c", script)
				command.Dir = root
				output, err := command.Output()
				testsupport.RequireSuccess(t, err)
				return string(output)
			}
			startNode := func(options RunOptions) (identity []byte, hasClaims bool) {
				process := &process{configuration: configuration, logger: slog.New(slog.DiscardHandler), metrics: prometheus.NewRegistry()}
				store, err := process.openStore(options)
				testsupport.RequireSuccess(t, err)
				defer func() { testsupport.RequireSuccess(t, store.Close()) }()
				getValue := func(name string) []byte {
					value, err := store.GetValue(name)
					testsupport.RequireSuccess(t, err)
					return value
				}
				if usage := store.GetUsage(); usage.Capacity.FailedVolumeCount > 0 {
					t.Errorf("usage=%+v, expected no failed volume", usage)
				}
				return getValue(blobstore.IdentityValueName), getValue("groups") != nil
			}
			original, _ := startNode(RunOptions{Initialize: true})
			runShell(testCase.command)
			expectRefusal := func(directory, expectedError string) {
				const listFiles = "find . -type f -exec cksum {} + | sort; find . | sort"
				files := runShell(listFiles)
				if err := FormatDisk(configuration, directory); !strings.Contains(fmt.Sprint(err), expectedError) || runShell(listFiles) != files {
					t.Errorf("err=%v, expected %q and unchanged files", err, expectedError)
				}
			}
			directory := root + "/" + cmp.Or(testCase.argument, "capacity")
			if testCase.expectedError != "" {
				expectRefusal(directory, testCase.expectedError)
				return
			}
			testsupport.RequireSuccess(t, FormatDisk(configuration, directory))
			expectRefusal(directory, "already formatted")
			if identity, hasClaims := startNode(RunOptions{}); original == nil || !bytes.Equal(identity, original) || hasClaims {
				t.Errorf("identity=%s hasClaims=%t, expected %s and false", identity, hasClaims, original)
			}
		})
	}
}

package node

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCheckRefusesPublicCertificateForAnotherHost(t *testing.T) {
	path := filepath.Join(createExampleDeployment(t).Processes[1].Directory, provision.ConfigFileName)
	certificateDirectory := t.TempDir()
	authority, err := secrets.CreateAuthority(filepath.Join(t.TempDir(), "authority"))
	testsupport.RequireSuccess(t, err)
	testsupport.RequireSuccess(t, authority.IssueListenerCertificate(certificateDirectory, []string{"east-0.video.example.com"}))
	for nodeURL, isValid := range map[string]bool{
		"https://east-0.video.example.com:8443": true, "https://west-0.video.example.com:8443": false,
		"https://10.0.0.1:8443": true, "http://east-0.internal:8080": true,
	} {
		directory := t.TempDir()
		configuration, err := config.Load(path, []string{
			"storage.fast_directories=" + directory,
			"http.public_certificate_file=" + filepath.Join(certificateDirectory, secrets.ListenerCertificateFile),
			"http.public_key_file=" + filepath.Join(certificateDirectory, secrets.ListenerKeyFile),
		})
		testsupport.RequireSuccess(t, err)
		bootstrapMap, err := readMap(configuration.MapFile)
		testsupport.RequireSuccess(t, err)
		storedMap := bootstrapMap.Clone()
		index, _ := storedMap.FindNode(configuration.Name)
		storedMap.Epoch++
		storedMap.Nodes[index].URL = nodeURL
		testsupport.RequireSuccess(t, mapstore.WriteFile(filepath.Join(directory, mapDirectoryName), mapstore.FileName, storedMap.Encode()))
		err = CheckConfiguration(configuration, RunOptions{Initialize: true}, slog.New(slog.DiscardHandler))
		if isValid && err != nil || !isValid && (err == nil || !strings.Contains(err.Error(), "does not name the host")) {
			t.Errorf("nodeURL=%s isValid=%t err=%v", nodeURL, isValid, err)
		}
	}
}

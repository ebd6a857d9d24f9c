package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/settings"
	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

func TestRefusedInitLeavesOnlyTheSecretsOfAConcurrentInit(t *testing.T) {
	for _, hasConcurrentInit := range []bool{false, true} {
		cluster := clienttest.Start(t, 1)
		cluster.AddVideo([]byte("journal"), videoid.ContentTypeS3Journal)
		directory := t.TempDir()
		configPath := filepath.Join(directory, "s3.toml")
		text := fmt.Sprintf("endpoints = [%q]\ndatabase = \"index.db\"\n", cluster.Endpoints[0])
		writeErr := os.WriteFile(configPath, []byte(text), 0o600)
		loaded, err := settings.Load(configPath)
		if err := errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if hasConcurrentInit {
				if err := loaded.CreateMissingSecrets(); err != nil {
					t.Error(err)
				}
			}
			next.ServeHTTP(writer, request)
		})
		root := newRootCommand()
		root.SetArgs([]string{"init", "--config", configPath, "--token", clienttest.Token})
		root.SetErr(io.Discard)
		if err := root.ExecuteContext(t.Context()); !errors.Is(err, index.ErrJournalExists) {
			t.Fatalf("error=%v expected=%v", err, index.ErrJournalExists)
		}
		for _, fileName := range []string{settings.NamesKeyFile, settings.RootSecretFile} {
			if _, err := loaded.ReadSecret(fileName); errors.Is(err, fs.ErrNotExist) == hasConcurrentInit {
				t.Errorf("hasConcurrentInit=%t fileName=%s error=%v", hasConcurrentInit, fileName, err)
			}
		}
	}
}

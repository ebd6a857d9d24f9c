package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/testutil/clienttest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestLocatePrintsTheVideosOfAnObject(t *testing.T) {
	cluster, directory := clienttest.Start(t, 1), t.TempDir()
	configPath := filepath.Join(directory, "s3.toml")
	testsupport.RequireSuccess(t, errors.Join(
		os.WriteFile(configPath, fmt.Appendf(nil, "endpoints = [%q]\ndatabase = \"index.db\"\n", cluster.Endpoints[0]), 0o600),
		os.WriteFile(filepath.Join(directory, secrets.GatewayTokensFile), []byte("token-of-the-gateway"), 0o600)))
	cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		request.Header.Set("Authorization", "Bearer "+clienttest.Token) // It is too short for a file of tokens.
		next.ServeHTTP(writer, request)
	})
	runCommand := func(arguments ...string) (string, error) {
		var output strings.Builder
		root := newRootCommand()
		root.SetArgs(append(arguments, "--config", configPath))
		root.SetOut(&output)
		root.SetErr(io.Discard)
		err := root.ExecuteContext(t.Context())
		return output.String(), err
	}
	_, err := runCommand("init", "--token", clienttest.Token)
	testsupport.RequireSuccess(t, err)

	first, second := cluster.AddVideo([]byte("first"), videoid.ContentTypeS3Extent), cluster.AddVideo([]byte("second"), videoid.ContentTypeS3Extent)
	inline := model.Extent{Inline: []byte("end"), SizeBytes: 3}
	newPut := func(key string, sizeBytes int64, extents ...model.Extent) model.Request {
		object := model.Object{Summary: model.Summary{SizeBytes: sizeBytes}, Content: model.Content{Extents: extents}}
		return model.Request{PutObject: &model.PutObject{Bucket: "videos", Key: key, Object: object}}
	}
	command := &cobra.Command{}
	command.SetContext(t.Context())
	testsupport.RequireSuccess(t, (&globalFlags{configPath: configPath}).runWithIndex(command, func(names *index.Index) error {
		for _, request := range []model.Request{
			{CreateBucket: &model.CreateBucket{Name: "videos"}},
			newPut("v/a b.mp4", 14, model.Extent{VideoID: first, SizeBytes: 5}, model.Extent{VideoID: second, SizeBytes: 6}, inline),
			newPut("small", 3, inline),
		} {
			if _, err := names.Submit(t.Context(), request); err != nil {
				return err
			}
		}
		return nil
	}))

	lines := first + "\n" + second + "\n"
	for _, testCase := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"videos", "v/a b.mp4"}, lines},
		{[]string{"s3://videos/v/a b.mp4"}, lines},
		{[]string{"s3://videos/", "s3://videos/v/a b.mp4"}, lines},
		{[]string{"videos", "small"}, ""},
		{[]string{"videos", "v/a b.mp4", "--json"}, fmt.Sprintf(`{"extents":[{"id":%q,"offset_bytes":0,"size_bytes":5},`+
			`{"id":%q,"offset_bytes":5,"size_bytes":6},{"offset_bytes":11,"size_bytes":3}]}`+"\n", first, second)},
		{[]string{"videos", "absent"}, refusal},
		{[]string{"absent", "small"}, refusal},
		{[]string{"videos/small"}, refusal},
		{[]string{"s3://videos/"}, refusal},
	} {
		if actual := getOutcome(runCommand(append([]string{"locate"}, testCase.arguments...)...)); actual != testCase.expected {
			t.Errorf("arguments=%q actual=%q expected=%q", testCase.arguments, actual, testCase.expected)
		}
	}
}

package logging

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestProcessOutlastsTheReaderOfItsLog(t *testing.T) {
	const childVariable = "LOGGING_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		output := &fsutil.LogWriter{Output: os.Stderr}
		NewLogger(output, slog.LevelInfo).Info("a line that nobody reads")
		output.Flush()
		return
	}
	reader, writer, err := os.Pipe()
	testsupport.RequireSuccess(t, err)
	defer writer.Close()
	testsupport.RequireSuccess(t, reader.Close())
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
	testsupport.RequireSuccess(t, child.Run())
}

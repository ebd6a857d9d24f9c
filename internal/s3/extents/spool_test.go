package extents

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"testing"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/testutil/clienttest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestBrokenStreamIsRepeatedOnlyFromACompleteCopy(t *testing.T) {
	const spoolBytes = 2 << 20
	spoolDirectory := t.TempDir()
	t.Setenv("TMPDIR", spoolDirectory)
	cluster := clienttest.Start(t, 2)
	cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.ContentLength < 0 {
			_, _ = io.CopyN(io.Discard, request.Body, 1000)
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(writer, request)
	})
	storeClient, err := client.New(client.Options{Endpoints: cluster.Endpoints, Token: clienttest.Token})
	testsupport.RequireSuccess(t, err)
	store, err := NewStore(Options{Client: storeClient, ExtentBytes: 2 * spoolBytes, SpoolBytes: spoolBytes})
	testsupport.RequireSuccess(t, err)
	defer store.Close()

	_, err = store.WriteBody(bytes.NewReader(make([]byte, spoolBytes+1)), false)
	if !errors.Is(err, errSpoolFull) || !errors.Is(err, client.ErrUnavailable) || len(cluster.ListIDs()) != 0 {
		t.Errorf("above spoolBytes: err=%v videoIDs=%v", err, cluster.ListIDs())
	}
	// This upload needs the whole budget, so it also shows that the failed one has released its share.
	extents, err := store.WriteBody(bytes.NewReader(make([]byte, spoolBytes)), false)
	if err != nil || len(extents) != 1 || extents[0].SizeBytes != spoolBytes {
		t.Errorf("at spoolBytes: err=%v extents=%v", err, extents)
	}
	if files, err := os.ReadDir(spoolDirectory); err != nil || len(files) != 0 {
		t.Errorf("files=%v err=%v", files, err)
	}
}

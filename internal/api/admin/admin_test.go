package admin_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/archive"
	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// TestAdminAPI shares one cluster among its steps, and then moves its library to a second one.
func TestAdminAPI(t *testing.T) {
	cluster := admintest.Start(t, devcluster.Options{})
	library := map[videoid.ID][]byte{}
	for _, sizeBytes := range []int{1, 5000, videoid.ChunkBytes, 2*videoid.ChunkBytes + 7} {
		id, content := cluster.UploadVideo(t, sizeBytes)
		library[id] = content
	}
	t.Run("errors", func(t *testing.T) { testErrors(t, cluster) })
	t.Run("tiers", func(t *testing.T) { testTiers(t, cluster) })
	t.Run("import", func(t *testing.T) { testImport(t, cluster) })
	deleted, deletedContent := cluster.UploadVideo(t, 300)
	if err := cluster.Client.Delete(t.Context(), deleted.String()); err != nil {
		t.Fatal(err)
	}
	options := archive.Options{Directory: t.TempDir(), Concurrency: 4, OnProgress: func(int64) {}, OnFailure: func(err error) { t.Error(err) }}
	exported, err := archive.Export(t.Context(), cluster.Client, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Run("faults", func(t *testing.T) { testFaults(t, cluster) })
	cluster.Stop()

	successor := admintest.Start(t, devcluster.Options{
		Executable: cluster.Options.Executable, AuthorityDirectory: provision.GetAuthorityDirectory(filepath.Join(cluster.Options.Directory, "deployment")),
	})
	importer := admin.NewImporter(listAdminURLs(successor), successor.Token)
	for _, expected := range []archive.Summary{exported, {Present: exported.Copied, PresentBytes: exported.CopiedBytes, Tombstones: exported.Tombstones}} {
		if summary, err := archive.Import(t.Context(), importer, options); err != nil || summary != expected {
			t.Fatalf("import: summary=%+v expected=%+v err=%v", summary, expected, err)
		}
	}
	checkProblem(t, successor, "PUT /v1/videos/"+deleted.String(), successor.Token, bytes.NewReader(deletedContent), http.StatusGone, "deleted")
	// These IDs come from a larger cluster: the successor has 36 groups.
	content := []byte("uploaded to a larger cluster")
	liveID, deletedID := issueID(t, successor, 300, 0, content), issueID(t, successor, 200, 0, content)
	if err := importer.ImportTombstone(t.Context(), deletedID); err != nil {
		t.Fatal(err)
	}
	if _, err := importer.Import(t.Context(), liveID, bytes.NewReader(content)); err != nil {
		t.Fatal(err)
	}
	for id := range library {
		if explanation, err := connectAdmin(t, successor).Explain(t.Context(), id); err != nil || explanation.Tier != status.TierCold {
			t.Errorf("an imported video is not cold: explanation=%+v err=%v", explanation, err)
		}
	}
	admintest.WaitUntil(t, func() error {
		_, liveErr := successor.Client.Stat(t.Context(), liveID.String())
		if _, err := successor.Client.Stat(t.Context(), deletedID.String()); liveErr != nil || !errors.Is(err, client.ErrDeleted) {
			return fmt.Errorf("liveErr=%w deletedErr=%w", liveErr, err)
		}
		return nil
	})
	if err := successor.Wipe(t.Context(), "west", "east-1", "central-0"); err != nil {
		t.Fatal(err)
	}
	for id, content := range library {
		checkContent(t, successor, id, content)
	}
}

func listAdminURLs(cluster *admintest.Cluster) (urls []string) {
	for _, node := range cluster.Nodes {
		urls = append(urls, node.AdminURL)
	}
	return urls
}

func connectAdmin(t *testing.T, cluster *admintest.Cluster) *admin.Client {
	t.Helper()
	node, err := admin.Connect(t.Context(), listAdminURLs(cluster)[:1], cluster.Token)
	if err != nil {
		t.Fatal(err)
	}
	return node
}

// issueID returns an ID for content that the cluster accepts as its own, without storing anything.
func issueID(t *testing.T, cluster *admintest.Cluster, group uint32, key byte, content []byte) videoid.ID {
	t.Helper()
	credentials, err := secrets.LoadCredentials(filepath.Join(provision.GetNodeDirectory(filepath.Join(cluster.Options.Directory, "deployment"), "east-0"), "credentials"))
	if err != nil {
		t.Fatal(err)
	}
	_, rootDigest := videoid.ComputeManifest(content)
	return videoid.NewSigner(credentials.GetClusterKey()).Issue(videoid.Fields{
		Group: group, Key: [videoid.KeyBytes]byte{key}, SizeBytes: int64(len(content)), RootDigest: rootDigest, CreatedAt: time.Unix(1e9, 0),
	})
}

func checkContent(t *testing.T, cluster *admintest.Cluster, id videoid.ID, expected []byte) {
	t.Helper()
	var content bytes.Buffer
	if _, err := cluster.Client.Download(t.Context(), id.String(), &content); err != nil || !bytes.Equal(content.Bytes(), expected) {
		t.Errorf("download: sizeBytes=%d expectedBytes=%d err=%v", content.Len(), len(expected), err)
	}
}

func checkProblem(t *testing.T, cluster *admintest.Cluster, request, token string, body io.Reader, expectedStatus int, expectedDetail string) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	response, text := cluster.CallAdmin(t, method, path, token, body)
	var details httputil.Problem
	if json.Unmarshal([]byte(text), &details) != nil || response.StatusCode != expectedStatus || !strings.Contains(details.Detail, expectedDetail) ||
		response.Header.Get("Content-Type") != httputil.ProblemContentType || response.Header.Get("Cache-Control") != "no-store" ||
		(expectedStatus == http.StatusServiceUnavailable) != (response.Header.Get("Retry-After") != "") {
		t.Errorf("%s: status=%d header=%v body=%q, expectedStatus=%d expectedDetail=%q", request, response.StatusCode, response.Header, text, expectedStatus, expectedDetail)
	}
}

func testErrors(t *testing.T, cluster *admintest.Cluster) {
	stored, _ := cluster.UploadVideo(t, 100)
	deleted, deletedContent := cluster.UploadVideo(t, 101)
	if err := cluster.Client.Delete(t.Context(), deleted.String()); err != nil {
		t.Fatal(err)
	}
	foreign, _ := videotest.GenerateVideo(1, 0, 100)
	ungrouped := issueID(t, cluster, 1<<20, 0, []byte("x"))
	formatPath := func(id videoid.ID) string { return "/v1/videos/" + id.String() }

	for _, request := range []string{
		"GET /", "GET /v1/status", "GET /v1/status/metrics", "GET /v1/node", "GET /v1/discovery", "GET /v1/videos", "POST /v1/promotions",
		"GET /v1/cluster/map", "GET /debug/pprof/", "GET /debug/pprof/heap", "POST /dashboard/", "PUT " + formatPath(stored),
		"GET " + formatPath(stored) + "/placement", "GET " + formatPath(stored) + "/explanation", "POST " + formatPath(stored) + "/demote",
	} {
		for _, token := range []string{"", "wrong", cluster.UploadToken} {
			checkProblem(t, cluster, request, token, nil, http.StatusUnauthorized, "Authorization: Bearer")
		}
	}
	promotion := func(fields string) string { return fmt.Sprintf(`{"ids": [%q]%s}`, stored, fields) }
	for _, testCase := range []struct {
		request, body  string
		expectedStatus int
		expectedDetail string
	}{
		{"GET " + formatPath(stored), "", 405, "public URL"},
		{"GET " + formatPath(stored) + "/demote", "", 405, `allowedMethods="POST"`},
		{"GET /v1/unknown", "", 404, "no such path"},
		{"GET /v1/videos/short/placement", "", 404, "invalid video ID"},
		{"GET " + formatPath(foreign) + "/explanation", "", 404, "invalid video ID"},
		{"POST " + formatPath(foreign) + "/demote", "", 404, "invalid video ID"},
		{"PUT " + formatPath(foreign), "", 404, "same cluster key"},
		{"GET " + formatPath(deleted) + "/placement", "", 410, "deleted"},
		{"GET " + formatPath(deleted) + "/explanation", "", 410, "deleted"},
		{"POST " + formatPath(deleted) + "/demote", "", 410, "deleted"},
		{"POST " + formatPath(deleted) + "/demote?keep_pins=True", "", 410, "deleted"},
		{"POST " + formatPath(stored) + "/demote?keep_pins", "", 400, "must be true or false"},
		{"PUT " + formatPath(deleted), string(deletedContent), 410, "deleted"},
		{"PUT " + formatPath(ungrouped), "x", 422, "minGroupCount=1048577"},
		{"PUT /v1/tombstones/" + foreign.String(), "", 404, "same cluster key"},
		{"GET " + formatPath(ungrouped) + "/placement", "", 503, "group=1048576"},
		{"POST " + formatPath(ungrouped) + "/demote", "", 503, "group=1048576"},
		{"POST /v1/promotions", fmt.Sprintf(`{"ids": [%q]}`, ungrouped), 400, "group=1048576"},
		{"GET /v1/status?max_age=10", "", 400, "max_age"},
		{"GET /v1/status?max_age=-1s", "", 400, "max_age"},
		{"GET /v1/videos?cursor=abc", "", 400, "next_cursor"},
		{"GET /v1/videos?limit=0", "", 400, "limit"},
		{"GET /v1/videos?limit=50001", "", 400, "limit"},
		{"GET /v1/tombstones?part=2/2", "", 400, "part"},
		{"POST /v1/promotions", `{"ids": []}`, 400, "1 to 256"},
		{"POST /v1/promotions", `{"ids": ["short"]}`, 400, "ids[0]"},
		{"POST /v1/promotions", promotion(`, "region": "east"`), 400, "region"},
		{"POST /v1/promotions", promotion(`, "regions": ["north"]`), 400, `region="north"`},
		{"POST /v1/promotions", promotion(`, "duration": "0s"`), 400, "duration"},
		{"POST /v1/promotions", promotion(`, "duration": "1000h"`), 400, "duration"},
		{"POST /v1/promotions", strings.Repeat(" ", 1<<20+1), 400, "too large"},
	} {
		checkProblem(t, cluster, testCase.request, cluster.Token, strings.NewReader(testCase.body), testCase.expectedStatus, testCase.expectedDetail)
	}
	if _, err := admin.Connect(t.Context(), listAdminURLs(cluster), "wrong"); !errors.Is(err, client.ErrUnauthorized) {
		t.Errorf("connect with a wrong token: err=%v", err)
	}
}

func testTiers(t *testing.T, cluster *admintest.Cluster) {
	node := connectAdmin(t, cluster)
	id, content := cluster.UploadVideo(t, 3000)
	checkTier := func(expectedTier string, expectedReplicaCount, expectedFragmentCount int) {
		t.Helper()
		explanation, err := node.Explain(t.Context(), id)
		if err != nil || explanation.Tier != expectedTier || len(explanation.Replicas) != expectedReplicaCount || len(explanation.Fragments) != expectedFragmentCount {
			t.Fatalf("explanation=%+v expectedTier=%s err=%v", explanation, expectedTier, err)
		}
	}
	admintest.WaitUntil(t, func() error { return node.Demote(t.Context(), id) })
	checkTier(status.TierCold, 0, 9)
	checkProblem(t, cluster, "PUT /v1/videos/"+id.String(), cluster.Token, bytes.NewReader(content), http.StatusConflict, "already stored")
	if response, err := node.Promote(t.Context(), admin.PromotionRequest{IDs: []string{id.String()}, Regions: []string{" West"}}); err != nil || response.PromotedCount != 1 {
		t.Fatalf("promote: response=%+v err=%v", response, err)
	}
	checkTier(status.TierPromoted, 2, 9)
}

func testImport(t *testing.T, cluster *admintest.Cluster) {
	node := connectAdmin(t, cluster)
	for index, sizeBytes := range []int{10, 2 * videoid.ChunkBytes} {
		_, content := videotest.GenerateVideo(uint64(index), 0, sizeBytes)
		id := issueID(t, cluster, 1, byte(index), content)
		request := "PUT /v1/videos/" + id.String()
		flipped := slices.Clone(content)
		flipped[sizeBytes-1] ^= 1
		checkProblem(t, cluster, request, cluster.Token, bytes.NewReader(content[1:]), http.StatusBadRequest, "the ID names a video of")
		for _, body := range [][]byte{flipped, content[1:], append(slices.Clone(content), 0), nil} {
			// A MultiReader is sent in chunks, with no Content-Length.
			checkProblem(t, cluster, request, cluster.Token, io.MultiReader(bytes.NewReader(body)), http.StatusBadRequest, "the ID names")
		}
		if explanation, err := node.Explain(t.Context(), id); err != nil || len(explanation.Replicas) > 0 {
			t.Errorf("after refused imports: explanation=%+v err=%v", explanation, err)
		}
		if response, text := cluster.CallAdmin(t, http.MethodPut, "/v1/videos/"+id.String(), cluster.Token, bytes.NewReader(content)); response.StatusCode != http.StatusCreated {
			t.Fatalf("import: status=%d body=%s", response.StatusCode, text)
		}
		checkContent(t, cluster, id, content)
	}
}

func testFaults(t *testing.T, cluster *admintest.Cluster) {
	node := connectAdmin(t, cluster)
	waitForStatus := func(expectedSafeCount int, isExpected func(admin.Status) bool) {
		t.Helper()
		admintest.WaitUntil(t, func() error {
			current, err := node.FetchStatus(t.Context())
			safeCount := len(slices.DeleteFunc(slices.Clone(current.Nodes), func(node status.Node) bool { return !node.IsSafeToStop || !node.IsReachable }))
			if err == nil && (safeCount != expectedSafeCount || !isExpected(current)) {
				err = fmt.Errorf("safeCount=%d expectedSafeCount=%d status=%+v", safeCount, expectedSafeCount, current)
			}
			return err
		})
	}
	hot, _ := cluster.UploadVideo(t, 200)
	waitForStatus(9, func(current admin.Status) bool {
		return current.DegradedVideos == 0 && current.CommittedVideos == 1 && current.Totals.Reads > 0 && current.Totals.Uploads > 0 &&
			current.Totals.ServedBytes > 0 && slices.Max(current.Totals.ReadLatency.Counts) > 0
	})
	if err := cluster.Pause(t.Context(), "west-0"); err != nil {
		t.Fatal(err)
	}
	waitForStatus(0, func(current admin.Status) bool { return current.DegradedVideos > 0 && current.AtRiskVideos == 0 })
	if _, err := admin.Connect(t.Context(), listAdminURLs(cluster)[6:], cluster.Token); err != nil {
		t.Errorf("connect past a paused node: %v", err)
	}

	if err := cluster.Cut(t.Context(), "east"); err != nil {
		t.Fatal(err)
	}
	waitForStatus(0, func(current admin.Status) bool { return current.UnassessedGroups == 36 })
	content := []byte("imported during a partition")
	id := issueID(t, cluster, 2, 0, content)
	checkProblem(t, cluster, "PUT /v1/videos/"+id.String(), cluster.Token, bytes.NewReader(content), http.StatusServiceUnavailable, "too few holders")
	checkProblem(t, cluster, "POST /v1/videos/"+hot.String()+"/demote", cluster.Token, nil, http.StatusServiceUnavailable, "unsafe")
	checkProblem(t, cluster, "GET /v1/videos", cluster.Token, nil, http.StatusServiceUnavailable, "unreachable")

	// The refused import must not have ended the ID.
	if err := cluster.Heal(t.Context()); err != nil {
		t.Fatal(err)
	}
	admintest.WaitUntil(t, func() error {
		_, err := admin.NewImporter(listAdminURLs(cluster), cluster.Token).Import(t.Context(), id, bytes.NewReader(content))
		return err
	})
	checkContent(t, cluster, id, content)
}

package replay

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/tools/policysim"
)

// fakeNode stands for a whole cluster. It counts every read as a rebuild.
type fakeNode struct {
	mutex                    sync.Mutex
	videos                   [][]byte
	demotionCount, readCount int
	isCorrupt                bool
}

func (n *fakeNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch path := request.URL.Path; {
	case request.Method == http.MethodPost && request.Header.Get("Authorization") != "Bearer token":
		http.Error(writer, "wrong token", http.StatusUnauthorized)
	case path == "/v1/videos":
		content, _ := io.ReadAll(request.Body)
		if n.isCorrupt {
			content[0]++
		}
		fmt.Fprintf(writer, `{"id":"%d"}`, len(n.videos))
		n.videos = append(n.videos, content)
	case strings.HasSuffix(path, "/demote"):
		n.demotionCount++
	case path == "/metrics":
		fmt.Fprintf(writer, "# TYPE coralreel_demotions_total counter\ncoralreel_demotions_total %d\n", n.demotionCount)
		fmt.Fprintf(writer, "# TYPE coralreel_rebuilds_total counter\ncoralreel_rebuilds_total{cause=\"read\"} %d\n", n.readCount)
	default:
		index, _ := strconv.Atoi(strings.TrimPrefix(path, "/v1/videos/"))
		n.readCount++
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(n.videos[index]))
	}
}

// replayTwoReads reads a prefix of a cold video and the whole of an upload.
func replayTwoReads(t *testing.T, node *fakeNode, token string) ([]Comparison, error) {
	server := httptest.NewServer(node)
	defer server.Close()
	// The other nodes have no counters.
	mux := http.NewServeMux()
	mux.Handle("/", node)
	mux.HandleFunc("/metrics", func(http.ResponseWriter, *http.Request) {})
	otherServer := httptest.NewServer(mux)
	defer otherServer.Close()
	trace := &policysim.Trace{
		HalfLife: 40 * time.Millisecond,
		Duration: 10 * time.Millisecond,
		Videos:   []policysim.Video{{SizeBytes: 800, CreatedAt: -1}, {SizeBytes: 500}},
		Steps: slices.Values([]*policysim.Step{{
			Uploads: []policysim.VideoIndex{1},
			Reads:   []policysim.Read{{Fraction: 0.125}, {Video: 1, Region: 1, Fraction: 1}},
		}}),
	}
	nodes := []Node{{"a", server.URL, server.URL}, {"b", server.URL, otherServer.URL}, {"c", server.URL, otherServer.URL}}
	return CompareCounters(t.Context(), trace, policysim.Options{}, nodes, token)
}

func TestComparisonExcludesTheSetup(t *testing.T) {
	node := &fakeNode{}
	comparisons, err := replayTwoReads(t, node, "token")
	expected := []Comparison{{Counter: "demotions"}, {Counter: "promotions"}, {Counter: "rebuilds", Predicted: 1, Actual: 2, RelativeError: -0.5}}
	if err != nil || !slices.Equal(comparisons, expected) || node.demotionCount != 1 {
		t.Fatalf("comparisons=%+v demotionCount=%d err=%v", comparisons, node.demotionCount, err)
	}
	if !comparisons[0].IsConfirmed() || comparisons[2].IsConfirmed() {
		t.Errorf("wrong verdicts:\n%s", FormatComparisons(comparisons))
	}
}

func TestFailedRequestsAndWrongBytesAreErrors(t *testing.T) {
	if _, err := replayTwoReads(t, &fakeNode{}, "other"); err == nil || !strings.Contains(err.Error(), "wrong token") {
		t.Errorf("wrong token: err=%v", err)
	}
	if _, err := replayTwoReads(t, &fakeNode{isCorrupt: true}, "token"); err == nil || !strings.Contains(err.Error(), "bytes differ") {
		t.Errorf("corrupt video: err=%v", err)
	}
}

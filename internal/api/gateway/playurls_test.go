package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

// fixedSteering belongs to a cluster of healthy nodes, whose URLs are https://NAME/.
type fixedSteering struct {
	ranker  *routing.Ranker
	ownNode clustermap.NodeIndex
	spread  routing.Spread
}

func newFixedSteering(t testing.TB) *fixedSteering {
	clusterMap := placementtest.CreateMap(t, 9, 10)
	for index := range clusterMap.Nodes {
		clusterMap.Nodes[index].URL = "https://" + clusterMap.Nodes[index].Name + "/"
	}
	ownNode, _ := clusterMap.FindNode("central-0")
	return &fixedSteering{ranker: routing.NewRanker(clusterMap), ownNode: ownNode}
}

func (steering *fixedSteering) GetRanker() *routing.Ranker               { return steering.ranker }
func (steering *fixedSteering) GetOwnNode() clustermap.NodeIndex         { return steering.ownNode }
func (steering *fixedSteering) GetSpread(int, videoid.ID) routing.Spread { return steering.spread }
func (*fixedSteering) GetCondition(clustermap.NodeIndex) routing.Condition {
	return routing.Healthy
}

func (steering *fixedSteering) getOptions() Options {
	return Options{Steering: steering, GetPrefetchBytes: head.Layout{SizeBytes: 1 << 20}.GetPrefetchBytes, GetReadURLKeys: getTestReadURLKeys}
}

type playEntry struct {
	ID, Error     string
	URLs          []string
	PrefetchBytes int64 `json:"prefetch_bytes"`
}

func (fixture *fixture) requestPlayURLs(parameters map[string]any) []playEntry {
	fixture.t.Helper()
	body, _ := json.Marshal(parameters)
	actual := fixture.sendRequest(http.MethodPost, playURLsPath, bytes.NewReader(body), uploadAuthorization)
	expectStatus(fixture.t, actual, http.StatusOK, "Content-Type: application/json", "Cache-Control: no-store")
	var result struct{ Videos []playEntry }
	if err := json.Unmarshal(actual.body, &result); err != nil || result.Videos == nil {
		fixture.t.Fatalf("body=%q err=%v", actual.body, err)
	}
	return result.Videos
}

func TestPlayURLsLeadToTheCandidatesOfTheRegion(t *testing.T) {
	steering := newFixedSteering(t)
	fixture, clusterMap := startFixture(t, steering.getOptions()), steering.ranker.Map
	var texts []string
	for seed := range maxPlayIDCount {
		id, _ := videotest.GenerateVideo(uint64(seed), uint32(seed%len(clusterMap.Groups)), 1)
		texts = append(texts, id.String())
	}
	for regionName, region := range map[string]int{"": 1, "east": 0, "west": 2} {
		entries := fixture.requestPlayURLs(map[string]any{"ids": texts, "region": regionName})
		for index, text := range texts {
			id, _ := videoid.Parse(text)
			var expectedURLs []string
			for _, position := range []int{head.GetPosition(id), 1 - head.GetPosition(id), 2} {
				node := clusterMap.Groups[id.GetGroup()].GetSlotsInRegion(region)[position].Node
				expectedURLs = append(expectedURLs, "https://"+clusterMap.Nodes[node].Name+videoPathPrefix+text)
			}
			if entry := entries[index]; entry.ID != text || !slices.Equal(entry.URLs, expectedURLs) || entry.PrefetchBytes != videoid.ChunkBytes {
				t.Fatalf("region=%q entry=%+v expectedURLs=%q", regionName, entry, expectedURLs)
			}
		}
	}
	if fetchCount := fixture.backend.fetchCount.Load(); fetchCount != 0 {
		t.Errorf("fetchCount=%d", fetchCount)
	}
}

func TestInvalidPlayIDGetsAnErrorAmongValidOnes(t *testing.T) {
	fixture := startFixture(t, newFixedSteering(t).getOptions())
	path, _ := fixture.addVideo(3_000_000)
	valid := strings.TrimPrefix(path, videoPathPrefix)
	foreign := videoid.NewSigner([]byte("other cluster")).Issue(videoid.Fields{SizeBytes: 1}).String()
	texts := []string{"", valid, "\"},<script>\\\n\x00é", " " + valid + ".mp4\n", foreign, valid, strings.Repeat("a", 5000)}
	entries := fixture.requestPlayURLs(map[string]any{"ids": texts})
	for index, text := range texts {
		entry, isValid := entries[index], index%2 == 1
		if entry.ID != text || (entry.Error == "") != isValid || (len(entry.URLs) == 3) != isValid || (entry.PrefetchBytes == 1<<20) != isValid {
			t.Errorf("text=%.200q entry=%.300v", text, entry)
		}
	}
	if entries := fixture.requestPlayURLs(map[string]any{"ids": []string{}}); len(entries) != 0 {
		t.Errorf("entries=%v", entries)
	}
}

func TestPlayURLsWithAnExpiryArePrivate(t *testing.T) {
	fixture := startFixture(t, newFixedSteering(t).getOptions())
	path, content := fixture.addVideo(1000)
	text := strings.TrimPrefix(path, videoPathPrefix)
	for _, url := range fixture.requestPlayURLs(map[string]any{"ids": []string{text}, "expires_in_seconds": 600})[0].URLs {
		actual := fixture.sendRequest(http.MethodGet, url[strings.Index(url, "/v1/"):], nil)
		if strings.Contains(url, text[:20]) || !bytes.Equal(actual.body, content) || strings.Contains(actual.Header.Get("Cache-Control"), "immutable") {
			t.Errorf("url=%s status=%d header=%v", url, actual.StatusCode, actual.Header)
		}
	}
}

func TestPlayURLsOfAPopularVideoAreStableOnlyForOneViewer(t *testing.T) {
	steering := newFixedSteering(t)
	steering.spread = routing.Spread{NodeCount: 10}
	fixture := startFixture(t, steering.getOptions())
	id, _ := videotest.GenerateVideo(1, 0, 1)
	for viewer, isStable := range map[string]bool{"": false, "viewer": true} {
		urls := map[string]bool{}
		for _, entry := range fixture.requestPlayURLs(map[string]any{"ids": slices.Repeat([]string{id.String()}, 100), "viewer": viewer}) {
			urls[entry.URLs[0]] = true
		}
		if (len(urls) == 1) != isStable {
			t.Errorf("viewer=%q urls=%v", viewer, urls)
		}
	}
}

func TestInvalidPlayRequestNamesItsCause(t *testing.T) {
	options := newFixedSteering(t).getOptions()
	options.GetReadURLKeys = nil
	fixture := startFixture(t, options)
	sendBody := func(body string, fields ...string) reply {
		return fixture.sendRequest(http.MethodPost, playURLsPath, strings.NewReader(body), fields...)
	}
	for body, expectedCause := range map[string]string{
		``:                                    "must be a JSON object",
		`[]`:                                  "must be a JSON object",
		`{"ids":[1]}`:                         "must be a string",
		`{"ids":["\x"]}`:                      "must be a JSON object",
		`{"ids":[]} {}`:                       "must be a JSON object",
		`{"ids":[],"viewer":7}`:               `field "viewer"`,
		`{"ids":[],"expires_in_seconds":1.5}`: `field "expires_in_seconds"`,
		strings.Repeat("[", 60_000):           "must be a JSON object",
		`{"ids":null}`:                        "must have ids",
		`{"ids":"a"}`:                         "must be a JSON object",
		`{"ids":["a"`:                         "must be a JSON object",
		`{"ids":[],"expires":1}`:              "unknown field",
		`{"ids":[],"region":"north"}`:         `region="north" is none of regions=["east" "central" "west"]`,
		`{"ids":[],"expires_in_seconds":0}`:   "expires_in_seconds=0 is outside",
		`{"ids":[""` + strings.Repeat(`,""`, 100) + `]}`:                     "idCount=101",
		fmt.Sprintf(`{"ids":[],"viewer":"%*s"}`, maxPlayRequestBytes-20, ""): "maxBytes=65536",
	} {
		expectProblem(t, sendBody(body, uploadAuthorization), http.StatusBadRequest, expectedCause)
	}
	expectProblem(t, sendBody(`{"ids":[],"expires_in_seconds":60}`, uploadAuthorization), http.StatusConflict, "read-url.keys")
	expectProblem(t, sendBody(`{"ids":[]}`), http.StatusUnauthorized, "missing token")
	expectProblem(t, sendBody(`{"ids":[]}`, "Authorization: Bearer other"), http.StatusUnauthorized, "wrong token")
}

// TestPlayURLsAreEqualOnEveryPath compares a request that arrives whole with one that net/http parses.
func TestPlayURLsAreEqualOnEveryPath(t *testing.T) {
	fixture := startFixture(t, newFixedSteering(t).getOptions())
	path, content := fixture.addVideo(1000)
	body := fmt.Sprintf("\ufeff{\"ids\": [%q, \"\\u00e9\"],\r\n\t\"viewer\": null}\n", strings.TrimPrefix(path, videoPathPrefix))
	whole := formatRequest(http.MethodPost, playURLsPath, uploadAuthorization, fmt.Sprint("Content-Length: ", len(body))) + body
	chunked := formatRequest(http.MethodPost, playURLsPath, uploadAuthorization, "Transfer-Encoding: chunked") + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body)
	client := fixture.dialRaw(chunked + strings.Repeat(whole, 50) + formatRequest(http.MethodGet, path))
	expected := client.readReply(http.MethodPost)
	expectStatus(t, expected, http.StatusOK)
	for range 50 {
		actual := client.readReply(http.MethodPost)
		actual.Header["Date"] = expected.Header["Date"]
		if !bytes.Equal(actual.body, expected.body) || !reflect.DeepEqual(actual.Header, expected.Header) {
			t.Fatalf("actual=%v %s expected=%v %s", actual.Header, actual.body, expected.Header, expected.body)
		}
	}
	if actual := client.readReply(http.MethodGet); !bytes.Equal(actual.body, content) {
		t.Errorf("status=%d", actual.StatusCode)
	}
}

func TestGatewayTokenGetsOnlyPublicPlayURLs(t *testing.T) {
	options := newFixedSteering(t).getOptions()
	options.IsGatewayToken = func(token string) bool { return token == "gateway-token" }
	fixture := startFixture(t, options)
	for body, expectedStatus := range map[string]int{`{"ids":[]}`: http.StatusOK, `{"ids":[],"expires_in_seconds":60}`: http.StatusUnauthorized} {
		expectStatus(t, fixture.sendRequest(http.MethodPost, playURLsPath, strings.NewReader(body), "Authorization: Bearer gateway-token"), expectedStatus)
	}
}

func newPlayServer(t testing.TB) *Server {
	options := newFixedSteering(t).getOptions()
	options.Signer = videotest.NewSigner()
	return NewServer(options)
}

func FuzzPlayRequest(f *testing.F) {
	id, _ := videotest.GenerateVideo(1, 0, 1)
	f.Add(fmt.Appendf(nil, `{"ids":[%q,"\ud800<\n"],"region":"east","viewer":"a","expires_in_seconds":1}`, id))
	server := newPlayServer(f)
	f.Fuzz(func(t *testing.T, body []byte) {
		var buffers playBuffers
		isValid := json.Valid(bytes.TrimPrefix(body, []byte("\ufeff")))
		if err := server.encodePlayURLs(&buffers, body, true); err == nil && (!isValid || !json.Valid(buffers.response)) {
			t.Errorf("body=%q response=%q", body, buffers.response)
		}
	})
}

func BenchmarkPlayURLs(b *testing.B) {
	server := newPlayServer(b)
	var texts []string
	for seed := range 10 {
		id, _ := videotest.GenerateVideo(uint64(seed), uint32(seed), 1)
		texts = append(texts, id.String())
	}
	for name, lifetimeSeconds := range map[string]*int{"public": nil, "private": new(60)} {
		body, _ := json.Marshal(map[string]any{"ids": texts, "viewer": "viewer", "expires_in_seconds": lifetimeSeconds})
		b.Run(name, func(b *testing.B) {
			var buffers playBuffers
			for b.Loop() {
				if err := server.encodePlayURLs(&buffers, body, true); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

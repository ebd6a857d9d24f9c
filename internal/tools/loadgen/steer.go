package loadgen

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fastjson"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	feedPageLength = 10
	// playURLLead is the least time between the request for a page's URLs and its first read. A feed asks for them
	// before the viewer reaches the page. If they take longer, the rest counts as the reads' latency.
	playURLLead  = 250 * time.Millisecond
	playURLCount = 3
)

var errNoPlayURLs = errors.New("no play URLs")

// playURLIndexes prefers the play URLs in their order. It is constant.
var playURLIndexes = []int{0, 1, 2}

// feedPage is the reads of one viewer, whose play URLs come from one request.
type feedPage struct {
	run     *run
	request arrival // of the first read, for the region and the window
	entries []playEntry
	ready   chan struct{} // closed once err or the entries are set
	err     error

	remainingCount atomic.Int64 // the reads that have not ended
	mutex          sync.Mutex
	response       []byte
	pools          map[*endpoint]*connectionPool // of the endpoints that the reads have used
	isClosed       bool
}

// playEntry is one read of a page.
type playEntry struct {
	page          *feedPage
	video         *Video
	prefetchBytes int64
	route         route // the zero value unless the run is steered
	targets       [playURLCount]string
}

// steeredSchedule adds each read of a schedule to a page of its region, and requests the pages ahead of their reads.
type steeredSchedule struct {
	*schedule
	run       *run
	queue     []arrival
	openPages []*feedPage // by region; nil if the last one is full
	hasEnded  bool
}

func (s *steeredSchedule) drawArrival() (next arrival, ok bool) {
	for !s.hasEnded && s.needsArrival() {
		s.extendQueue()
	}
	if len(s.queue) == 0 {
		return arrival{}, false
	}
	next, s.queue = s.queue[0], s.queue[1:]
	return next, true
}

// needsArrival reports whether a page that is not complete may be due before the next call of drawArrival.
func (s *steeredSchedule) needsArrival() bool {
	if len(s.queue) == 0 {
		return true
	}
	horizon := s.queue[min(1, len(s.queue)-1)].offset + 2*playURLLead
	return s.queue[len(s.queue)-1].offset < horizon ||
		slices.ContainsFunc(s.openPages, func(page *feedPage) bool { return page != nil && page.request.offset < horizon })
}

func (s *steeredSchedule) extendQueue() {
	request, ok := s.schedule.drawArrival()
	if s.hasEnded = !ok; s.hasEnded {
		for _, page := range s.openPages {
			page.scheduleRequest()
		}
		return
	}
	if request.kind != KindUpload {
		page := s.openPages[request.regionIndex]
		if page == nil {
			page = &feedPage{run: s.run, request: request, entries: make([]playEntry, 0, feedPageLength), ready: make(chan struct{})}
		}
		if request.isRecent {
			request.video, request.isRecent = cmp.Or(s.run.recentUploads.drawVideo(), request.video), false
		}
		page.entries = append(page.entries, playEntry{page: page, video: request.video})
		request.play = &page.entries[len(page.entries)-1]
		if s.openPages[request.regionIndex] = page; len(page.entries) == feedPageLength {
			page.scheduleRequest()
			s.openPages[request.regionIndex] = nil
		}
	}
	s.queue = append(s.queue, request)
}

// scheduleRequest does nothing for a nil page.
func (page *feedPage) scheduleRequest() {
	if page != nil {
		r := page.run
		page.remainingCount.Store(int64(len(page.entries)))
		time.AfterFunc(r.startTime+page.request.offset-playURLLead-r.client.getElapsed(), page.sendRequest)
	}
}

func (page *feedPage) sendRequest() {
	r, sentAt := page.run, page.run.client.getElapsed()
	o := &operation{
		client: r.client, region: r.client.regions[page.request.regionIndex], feedPage: page,
		canHedge: true, deadline: time.Now().Add(smallVideoTimeout),
	}
	o.onDone = func(_ videoid.ID, err error) {
		elapsed := r.client.getElapsed() - sentAt
		if err == nil {
			err = page.parseResponse(o.region)
		}
		r.recorder.recordPart(page.request, KindPlayURLs, measurement{latency: elapsed, err: err, isHedged: o.isHedged})
		if err != nil {
			page.err = fmt.Errorf("%w: %s", errNoPlayURLs, err.Error()) // Its status is not that of a read.
		}
		close(page.ready)
	}
	o.execute()
}

// requestPlayURLs is the exchange of a feedPage's operation.
func (o *operation) requestPlayURLs(a *attempt, connection net.Conn, memory *buffers) (isReusable bool, err error) {
	page := o.feedPage
	body := strconv.AppendUint(append(memory.scratch[:0], `{"viewer":"`...), rand.Uint64(), 36)
	body = append(body, `","ids":[`...)
	for index := range page.entries {
		body = append(base64.RawURLEncoding.AppendEncode(append(body, '"'), page.entries[index].video.ID[:]), `",`...)
	}
	body = append(body[:len(body)-1], "]}"...)
	request := fmt.Appendf(memory.transfer[:0], "POST /v1/play-urls HTTP/1.1\r\nHost: %s\r\n%sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		a.endpoint.host, o.client.authorizationHeader, len(body), body)
	if _, err := connection.Write(request); err != nil {
		return false, err
	}
	response, err := readSmallResponse(connection)
	if err != nil {
		return false, err
	}
	if err := o.recordHeader(a, response.status == http.StatusOK); err != nil || response.status != http.StatusOK {
		return response.isReusable, cmp.Or[error](err, &statusError{status: response.status, body: string(response.body)})
	}
	page.mutex.Lock()
	defer page.mutex.Unlock()
	page.response = response.body
	return response.isReusable, nil
}

// playResponseParsers replace encoding/json, which took a twelfth of the generator's CPU time in the small mix.
var playResponseParsers fastjson.ParserPool

func (page *feedPage) parseResponse(r *region) error {
	parser := playResponseParsers.Get()
	defer playResponseParsers.Put(parser)
	page.mutex.Lock()
	defer page.mutex.Unlock()
	document, err := parser.ParseBytes(page.response)
	if err != nil {
		return err
	}
	videos := document.GetArray("videos")
	if len(videos) != len(page.entries) {
		return fmt.Errorf("videoCount=%d expectedCount=%d", len(videos), len(page.entries))
	}
	for index, video := range videos {
		urls, prefetchBytes := video.GetArray("urls"), video.GetInt64("prefetch_bytes")
		if len(urls) == 0 || len(urls) > playURLCount || prefetchBytes <= 0 {
			return fmt.Errorf("urlCount=%d prefetchBytes=%d error=%q", len(urls), prefetchBytes, video.GetStringBytes("error"))
		}
		page.entries[index].prefetchBytes = prefetchBytes
		if page.run.Workload.IsSteered {
			if err := page.entries[index].setURLs(r, urls); err != nil {
				return err
			}
		}
	}
	return nil
}

func (entry *playEntry) setURLs(r *region, urls []*fastjson.Value) error {
	entry.route.endpoints, entry.route.Sources = slices.Grow(entry.route.endpoints, len(urls)), slices.Grow(entry.route.Sources, len(urls))
	for index, url := range urls {
		_, address, _ := strings.Cut(string(url.GetStringBytes()), "://")
		host, _, _ := strings.Cut(address, "/")
		e := r.endpointByHost[host]
		if e == nil {
			return fmt.Errorf("host=%q is no node of region=%s", host, r.name)
		}
		entry.route.endpoints, entry.route.Sources = append(entry.route.endpoints, e), append(entry.route.Sources, e.source)
		entry.targets[index] = address[len(host):]
	}
	entry.route.Preferred = playURLIndexes[:len(urls)]
	return nil
}

// selectPool counts e among the page's nodes. With Workload.HasViewerConnections, a page has its own connections.
func (page *feedPage) selectPool(e *endpoint) *connectionPool {
	page.mutex.Lock()
	defer page.mutex.Unlock()
	pool := page.pools[e]
	if pool == nil {
		if pool = e.connectionPool; page.run.Workload.HasViewerConnections {
			pool = &connectionPool{host: e.host, address: e.address, dial: e.dial, counts: e.counts, isClosed: page.isClosed}
		}
		if page.pools == nil {
			page.pools = make(map[*endpoint]*connectionPool, feedPageLength)
		}
		page.pools[e] = pool
		page.run.pageNodeCount.Add(1)
	}
	return pool
}

// endRead does nothing for a nil entry.
func (entry *playEntry) endRead() {
	if entry == nil || entry.page.remainingCount.Add(-1) > 0 || !entry.page.run.Workload.HasViewerConnections {
		return
	}
	page := entry.page
	page.mutex.Lock()
	defer page.mutex.Unlock()
	page.isClosed = true
	for _, pool := range page.pools {
		pool.closeIdleConnections(true)
	}
}

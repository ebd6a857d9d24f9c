package policysim

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// maxLogStepCount bounds the time that a log with a mistyped year can take.
const maxLogStepCount = 1_000_000

// logEvent is one row of an access log.
type logEvent struct {
	unixNanos   int64
	servedBytes int64 // negative if the log does not say
	offsetBytes int64
	video       VideoIndex
	region      uint8
	kind        eventKind
}

type logVideo struct {
	id        string
	sizeBytes int64     // 0 until a row gives it
	createdAt time.Time // zero until a row gives it
}

// accessLog accumulates the rows of a log.
type accessLog struct {
	events       []logEvent
	videos       []logVideo
	videoIndexes map[string]VideoIndex
	regions      []string
}

// ReadAccessLog reads a CSV access log, whose rows may be in any order. It needs
// the columns time, video_id, region and size_bytes, and uses served_bytes,
// offset_bytes, method, status and created_at if they exist. The library is the set of
// videos in the log; one without a known upload is old and starts cold.
func ReadAccessLog(input io.Reader, halfLife time.Duration) (*Trace, error) {
	if halfLife < time.Second {
		return nil, fmt.Errorf("read access log: halfLife=%s is below 1s", halfLife)
	}
	log := &accessLog{videoIndexes: map[string]VideoIndex{}}
	if err := log.readRows(input); err != nil {
		return nil, fmt.Errorf("read access log: %w", err)
	}
	trace, err := log.buildTrace(halfLife)
	if err != nil {
		return nil, fmt.Errorf("read access log: %w", err)
	}
	return trace, nil
}

func (l *accessLog) readRows(input io.Reader) error {
	reader, header, err := openTable(input)
	if err != nil {
		return err
	}
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", header.line+parseError.StartLine, parseError.Err)
		}
		if err != nil {
			return err
		}
		if header.isIgnorable(record) {
			continue
		}
		if err := l.addRow(logRow{header, record}); err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", header.line+line, err)
		}
	}
}

func (l *accessLog) addRow(row logRow) error {
	if err := row.checkFieldCount(); err != nil {
		return err
	}
	kind, err := parseEventKind(row.getField(columnMethod), row.getField(columnStatus))
	if err != nil || kind == eventIgnored {
		return err
	}
	eventTime, err := parseField(row, columnTime, parseTime)
	if err != nil {
		return err
	}
	event := logEvent{unixNanos: eventTime.UnixNano(), kind: kind, servedBytes: -1}
	if event.video, err = l.updateVideo(row); err != nil {
		return err
	}
	if video := &l.videos[event.video]; kind == eventUpload && video.createdAt.IsZero() {
		video.createdAt = eventTime
	}
	if kind == eventRead {
		if event.region, err = parseField(row, columnRegion, l.findRegion); err != nil {
			return err
		}
		if row.getField(columnServedBytes) != "" {
			event.servedBytes, err = parseField(row, columnServedBytes, parseByteCount)
		}
		if row.getField(columnOffsetBytes) != "" && err == nil {
			event.offsetBytes, err = parseField(row, columnOffsetBytes, parseByteCount)
		}
		if err != nil {
			return err
		}
	}
	l.events = append(l.events, event)
	return nil
}

// updateVideo records the size and the creation time that row gives for its video.
func (l *accessLog) updateVideo(row logRow) (VideoIndex, error) {
	index, err := parseField(row, columnVideo, l.findVideo)
	if err != nil {
		return 0, err
	}
	video := &l.videos[index]
	if row.getField(columnSizeBytes) != "" {
		sizeBytes, err := parseField(row, columnSizeBytes, parseByteCount)
		if err != nil {
			return 0, err
		}
		if video.sizeBytes != 0 && sizeBytes != 0 && sizeBytes != video.sizeBytes {
			return 0, fmt.Errorf("video %q has size_bytes=%d here and %d earlier: put the bytes of a response in served_bytes", video.id,
				sizeBytes, video.sizeBytes)
		}
		video.sizeBytes = max(video.sizeBytes, sizeBytes)
	}
	if row.getField(columnCreatedAt) != "" {
		video.createdAt, err = parseField(row, columnCreatedAt, parseTime)
	}
	return index, err
}

func (l *accessLog) findVideo(id string) (VideoIndex, error) {
	index, ok := l.videoIndexes[id]
	if !ok {
		if len(l.videos) == maxVideoCount {
			return 0, fmt.Errorf("the log has more than %d videos: keep a sample of the video IDs", maxVideoCount)
		}
		id, index = strings.Clone(id), VideoIndex(len(l.videos))
		l.videoIndexes[id] = index
		l.videos = append(l.videos, logVideo{id: id})
	}
	return index, nil
}

func (l *accessLog) findRegion(name string) (uint8, error) {
	index := slices.IndexFunc(l.regions, func(known string) bool { return strings.EqualFold(known, name) })
	if index < 0 {
		if len(l.regions) == RegionCount {
			return 0, fmt.Errorf("a log has at most %d regions, and this one already has %q", RegionCount, l.regions)
		}
		index, l.regions = len(l.regions), append(l.regions, name)
	}
	return uint8(index), nil
}

func (l *accessLog) buildTrace(halfLife time.Duration) (*Trace, error) {
	if !slices.ContainsFunc(l.events, func(event logEvent) bool { return event.kind == eventRead }) {
		return nil, errors.New("the log has no successful reads")
	}
	slices.SortStableFunc(l.events, func(a, b logEvent) int { return cmp.Compare(a.unixNanos, b.unixNanos) })
	start, end := time.Unix(0, l.events[0].unixNanos).UTC(), time.Unix(0, l.events[len(l.events)-1].unixNanos).UTC()
	trace := &Trace{HalfLife: halfLife}
	stepDuration := trace.GetStepDuration()
	stepCount := end.Sub(start)/stepDuration + 1
	if stepCount > maxLogStepCount {
		return nil, fmt.Errorf("the log runs from %s to %s, which is more than %d half-lives of %s",
			start.Format(time.RFC3339), end.Format(time.RFC3339), maxLogStepCount/stepsPerHalfLife, halfLife)
	}
	trace.Duration = time.Duration(int64(stepCount) * int64(stepDuration))
	trace.WarmUp = min(maxWarmUp, trace.Duration/5).Truncate(stepDuration)
	for _, video := range l.videos {
		createdAt := -libraryAge
		if !video.createdAt.IsZero() {
			createdAt = video.createdAt.Sub(start)
		}
		trace.Videos = append(trace.Videos, Video{SizeBytes: video.sizeBytes, CreatedAt: createdAt})
	}
	for _, event := range l.events {
		video := &trace.Videos[event.video]
		if event.kind == eventRead && video.SizeBytes == 0 {
			return nil, fmt.Errorf("video %q is read, but no row gives it a positive size_bytes", l.videos[event.video].id)
		}
		// With skewed clocks a video can be read before its upload.
		video.CreatedAt = min(video.CreatedAt, time.Duration(event.unixNanos-start.UnixNano()))
	}
	trace.Steps = func(yield func(*Step) bool) { generateLogSteps(trace, l.events, yield) }
	return trace, nil
}

// generateLogSteps moves each upload to the start of its step and each deletion
// to the end. It drops reads that served no bytes or follow a deletion.
func generateLogSteps(trace *Trace, events []logEvent, yield func(*Step) bool) {
	stepDuration, origin := trace.GetStepDuration(), events[0].unixNanos
	uploads := map[time.Duration][]VideoIndex{}
	for index, video := range trace.Videos {
		if video.CreatedAt >= 0 {
			stepStart := video.CreatedAt.Truncate(stepDuration)
			uploads[stepStart] = append(uploads[stepStart], VideoIndex(index))
		}
	}
	isDeleted := make([]bool, len(trace.Videos))
	var deletions []VideoIndex
	for step := (Step{}); step.Start < trace.Duration; step.Start += stepDuration {
		step.Uploads, step.Deletions, step.Reads, deletions = uploads[step.Start], deletions, step.Reads[:0], nil
		for ; len(events) > 0 && time.Duration(events[0].unixNanos-origin) < step.Start+stepDuration; events = events[1:] {
			switch event := events[0]; {
			case isDeleted[event.video]:
			case event.kind == eventDelete:
				isDeleted[event.video], deletions = true, append(deletions, event.video)
			case event.kind == eventRead && event.servedBytes != 0:
				read := Read{Time: time.Duration(event.unixNanos - origin), Video: event.video, Region: event.region, Fraction: 1}
				sizeBytes := float32(trace.Videos[event.video].SizeBytes)
				if read.StartFraction = min(1, float32(event.offsetBytes)/sizeBytes); event.servedBytes > 0 {
					read.Fraction = min(1, read.StartFraction+float32(event.servedBytes)/sizeBytes)
				}
				step.Reads = append(step.Reads, read)
			}
		}
		if !yield(&step) {
			return
		}
	}
}

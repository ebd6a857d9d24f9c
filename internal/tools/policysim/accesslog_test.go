package policysim

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const sampleLog = `time,video_id,region,size_bytes,served_bytes,method,status
2027-01-31T10:00:00Z,old,east,8000000,8000000,GET,200
2027-01-31T10:40:00Z,new,west,2000000,,POST,201
2027-01-31T10:45:00Z,new,west,2000000,250000,GET,206
2027-01-31T10:46:00Z,absent,west,,120,GET,404
2027-01-31T10:47:00Z,new,west,2000000,0,HEAD,200
2027-01-31T10:50:00Z,old,east,,,DELETE,204
2027-01-31T11:10:00Z,new,east,2000000,,GET,200
`

func TestAccessLogForms(t *testing.T) {
	replaceText := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(sampleLog) }
	utf16Log, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleLog)
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.SplitAfter(sampleLog, "\n")
	expectedVideos := []Video{{8e6, -libraryAge}, {2e6, 40 * time.Minute}}
	expectedSteps := []Step{
		{Reads: []Read{{Fraction: 1}}},
		{Start: 30 * time.Minute, Uploads: []VideoIndex{1}, Reads: []Read{{Time: 45 * time.Minute, Video: 1, Region: 1, Fraction: 0.125}}},
		{Start: time.Hour, Deletions: []VideoIndex{0}, Reads: []Read{{Time: 70 * time.Minute, Video: 1, Fraction: 1}}},
	}
	for name, text := range map[string]string{
		"plain":        sampleLog,
		"BOM and CRLF": "\ufeff" + replaceText("\n", "\r\n"),
		"UTF-16":       utf16Log,
		"semicolons":   replaceText(",", ";"),
		"tabs":         replaceText(",", "\t"),
		"spaces":       replaceText(",", " , "),
		"title":        "Access log, January\n\n" + sampleLog + ",,,\n# end\n",
		"header names": replaceText("time,video_id,region,size_bytes", `Timestamp,"Video ID",REGION,Size (bytes)`),
		"letter case":  replaceText("GET", "get", "new,east", "new,East"),
		"concatenated": sampleLog + lines[0],
		"unsorted":     lines[0] + lines[1] + lines[7] + lines[6] + lines[3] + lines[2],
		"dashes":       replaceText(",,GET", ",-,GET"),
		"byte counts":  replaceText("8000000,8000000", `"8,000,000",8 MB`, "2000000", "2e6", "250000", "250000.0"),
		"times": replaceText("2027-01-31T10:00:00Z", "1801389600", "2027-01-31T10:40:00Z", "1801392000000",
			"2027-01-31T10:45:00Z", "[31/Jan/2027:11:45:00 +0100]", "2027-01-31T11:10:00Z", "2027-01-31 11:10:00"),
	} {
		trace, err := ReadAccessLog(strings.NewReader(text), 2*time.Hour)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		var steps []Step
		for step := range trace.Steps {
			steps = append(steps, *step)
			steps[len(steps)-1].Reads = slices.Clone(step.Reads)
		}
		if !slices.Equal(trace.Videos, expectedVideos) || !reflect.DeepEqual(steps, expectedSteps) {
			t.Errorf("%s: videos=%+v steps=%+v", name, trace.Videos, steps)
		}
	}
}

func TestAccessLogErrorsNameTheCause(t *testing.T) {
	const header = "time,video_id,region,size_bytes\n"
	for text, expectedError := range map[string]string{
		"":                                     "no header row",
		"time,video_id,size_bytes\n":           "missing region",
		header:                                 "no successful reads",
		header + "01/02/2027 10:00,a,east,1\n": `line 2: time="01/02/2027 10:00": expected`,
		header + "1.8E+12,a,east,1\n":          `line 2: time="1.8E+12"`,
		header + "1801389600,,east,1\n":        "line 2: video_id is empty",
		header + "1801389600,a,east,8.3\n":     `line 2: size_bytes="8.3": expected a whole number`,
		header + "1801389600,a,east,8,000\n":   "line 2: the row has 5 fields",
		header + "1801389600,a,east,\n":        `video "a" is read, but no row`,
		header + "\n1801389600,\"a,east,1\n":   "line 3: ",
		header + "1801389600,a,east,1\n1801389600,a,east,2\n":                               "line 3: video \"a\" has size_bytes=2 here and 1 earlier",
		header + "1801389600,a,e,1\n1801389600,a,w,1\n1801389600,a,c,1\n1801389600,a,n,1\n": `line 5: region="n": a log has at most 3 regions`,
		header + "2027-01-01,a,east,1\n2127-01-01,a,east,1\n":                               "the log runs from 2027",
	} {
		if _, err := ReadAccessLog(strings.NewReader(text), 2*time.Hour); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("log=%q err=%v, expected %q", text, err, expectedError)
		}
	}
}

func FuzzReadAccessLog(f *testing.F) {
	f.Add(sampleLog)
	f.Add("ts;id;site;size;created_at\n1801389600;a;e;1 KiB;1801399600\n1801489600.5;b;e;1.024;2020-01-01\n")
	f.Fuzz(func(t *testing.T, text string) {
		trace, err := ReadAccessLog(strings.NewReader(text), 2*time.Hour)
		if err != nil || trace.Duration > 10*day {
			return
		}
		checkTrace(t, trace)
		// Marshal fails on NaN and infinity.
		if _, err := json.Marshal(simulateTrace(t, trace, Options{})); err != nil {
			t.Fatal(err)
		}
	})
}

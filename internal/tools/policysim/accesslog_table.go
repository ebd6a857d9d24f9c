package policysim

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// The columns of an access log. The first requiredColumnCount must exist.
const (
	columnTime = iota
	columnVideo
	columnRegion
	columnSizeBytes
	columnServedBytes
	columnOffsetBytes
	columnMethod
	columnStatus
	columnCreatedAt
	columnCount

	requiredColumnCount = columnServedBytes
)

const (
	delimiters = ",;\t|"
	// maxTitleLineCount is how many lines may precede the header.
	maxTitleLineCount = 50
)

// getColumnNames returns the accepted names of each column, the preferred one first.
func getColumnNames() [columnCount][]string {
	return [columnCount][]string{
		columnTime:        {"time", "timestamp", "datetime", "ts", "time_iso8601", "time_local", "msec", "date"},
		columnVideo:       {"video_id", "video", "object_id", "object", "key", "id"},
		columnRegion:      {"region", "site", "datacenter"},
		columnSizeBytes:   {"size_bytes", "video_bytes", "video_size", "object_size", "size"},
		columnServedBytes: {"served_bytes", "bytes_served", "body_bytes_sent", "bytes_sent", "bytes"},
		columnOffsetBytes: {"offset_bytes", "range_start", "offset"},
		columnMethod:      {"method", "request_method", "event", "operation"},
		columnStatus:      {"status", "status_code"},
		columnCreatedAt:   {"created_at", "uploaded_at", "upload_time"},
	}
}

// logHeader locates the columns of a log.
type logHeader struct {
	line      int
	delimiter rune
	fields    []string
	indexes   [columnCount]int // into a record; -1 for an absent column
}

// normalizeName makes "Video ID", "videoId" and "video_id" equal.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma = delimiter
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = delimiter != '\t' // it would also remove the tab after an empty field
	return reader
}

// parseHeader interprets line as a header, and returns the required columns that it lacks.
func parseHeader(line string, delimiter rune) (header *logHeader, missingNames []string) {
	reader := newCSVReader(strings.NewReader(line), delimiter)
	reader.LazyQuotes = true
	fields, _ := reader.Read() // a line that is no record has no columns
	header = &logHeader{delimiter: delimiter, fields: fields}
	for column, names := range getColumnNames() {
		header.indexes[column] = -1
		for _, name := range names {
			if header.indexes[column] < 0 {
				header.indexes[column] = slices.IndexFunc(fields, func(field string) bool { return normalizeName(field) == normalizeName(name) })
			}
		}
		if header.indexes[column] < 0 && column < requiredColumnCount {
			missingNames = append(missingNames, names[0])
		}
	}
	return header, missingNames
}

// openTable finds the header, and returns a reader of the records after it.
func openTable(input io.Reader) (*csv.Reader, *logHeader, error) {
	text := bufio.NewReader(transform.NewReader(input, unicodeencoding.BOMOverride(transform.Nop)))
	_, fewestMissing := parseHeader("", ',')
	for lineNumber := 1; lineNumber <= maxTitleLineCount; lineNumber++ {
		line, err := text.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, nil, err
		}
		if strings.Contains(strings.TrimRight(line, "\r\n"), "\r") {
			return nil, nil, fmt.Errorf("line %d: lines end with CR alone: save the file with LF or CRLF line endings", lineNumber)
		}
		for _, delimiter := range delimiters {
			header, missingNames := parseHeader(line, delimiter)
			if len(missingNames) == 0 {
				header.line = lineNumber
				return newCSVReader(text, delimiter), header, nil
			}
			if len(missingNames) < len(fewestMissing) {
				fewestMissing = missingNames
			}
		}
	}
	return nil, nil, fmt.Errorf("no header row has the columns time, video_id, region and size_bytes: missing %s",
		strings.Join(fewestMissing, ", "))
}

// isIgnorable reports whether record is empty, a comment, or the header of a concatenated file.
func (h *logHeader) isIgnorable(record []string) bool {
	isEmpty := !slices.ContainsFunc(record, func(field string) bool { return strings.TrimSpace(field) != "" })
	isComment := strings.HasPrefix(record[0], "#") && h.indexes[columnVideo] != 0
	return isEmpty || isComment || strings.TrimPrefix(record[0], "\ufeff") == h.fields[0] && slices.Equal(record[1:], h.fields[1:])
}

type logRow struct {
	header *logHeader
	record []string
}

// checkFieldCount rejects values beyond the header, which mean that the columns have shifted.
func (r logRow) checkFieldCount() error {
	for index := len(r.header.fields); index < len(r.record); index++ {
		if strings.TrimSpace(r.record[index]) != "" {
			return fmt.Errorf("the row has %d fields and the header %d: quote values that contain %q", len(r.record), len(r.header.fields),
				r.header.delimiter)
		}
	}
	return nil
}

// getField returns "" for an absent value, which web servers write as "-".
func (r logRow) getField(column int) string {
	index := r.header.indexes[column]
	if index < 0 || index >= len(r.record) {
		return ""
	}
	if field := strings.TrimSpace(r.record[index]); field != "-" {
		return field
	}
	return ""
}

// parseField parses a value that must be present.
func parseField[T any](row logRow, column int, parse func(string) (T, error)) (value T, err error) {
	text := row.getField(column)
	if text == "" {
		return value, fmt.Errorf("%s is empty", getColumnNames()[column][0])
	}
	if value, err = parse(text); err != nil {
		return value, fmt.Errorf("%s=%q: %w", getColumnNames()[column][0], text, err)
	}
	return value, nil
}

package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"github.com/coralreel/coralreel/internal/platform/textinput"
)

const idListHelp = `The argument - reads one ID or URL per line from stdin, and skips lines that start
with #. If one is malformed, no video is changed.`

// collectVideoIDs returns the IDs in arguments, in which "-" stands for the lines of input.
func collectVideoIDs(arguments []string, input io.Reader, emptyMessage string) (ids []string, err error) {
	for _, argument := range arguments {
		if argument == "-" {
			ids, err = appendInputIDs(ids, input)
		} else {
			ids, err = appendVideoID(ids, argument)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(ids) == 0 {
		return nil, newUsageError("%s", emptyMessage)
	}
	return ids, nil
}

func appendVideoID(ids []string, text string) ([]string, error) {
	video, err := parseVideoArgument(text)
	return append(ids, video.ID), err
}

// appendInputIDs ignores blank lines, comments, the quotes around an ID, and the empty columns of a spreadsheet after it.
func appendInputIDs(ids []string, input io.Reader) (_ []string, err error) {
	lines := bufio.NewScanner(textinput.NewReader(input))
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		text := strings.TrimRight(textinput.TrimText(lines.Text()), ",; \t")
		if text == "" || text[0] == '#' {
			continue
		}
		ids, err = appendVideoID(ids, strings.Trim(text, `"'`))
		if err != nil {
			return nil, fmt.Errorf("line %d of stdin: %w", lineNumber, err)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("read line %d of stdin: %w", lineNumber, err)
	}
	return ids, nil
}

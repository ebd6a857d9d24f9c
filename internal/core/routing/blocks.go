package routing

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

const (
	routesBlock       = "routes"
	regionBlock       = "region"
	otherRegionsBlock = "other-regions"
)

var (
	// blockStartPattern captures the indentation, the kind of the block, and the template of its lines.
	blockStartPattern = regexp.MustCompile(`^([ \t]*)#\s*BEGIN\s+(routes|region|other-regions)\s*(?::\s*(.*?))?\s*$`)
	blockEndPattern   = regexp.MustCompile(`^\s*#\s*END\s*$`)
)

// Blocks is the generated content of a proxy's configuration. A block is the lines between two comments:
//
//	# BEGIN region: server {name} {address}
//	# END
//
// A block of the kind region or other-regions repeats the template after the colon for each server.
type Blocks struct {
	Routes                      string
	Servers, OtherRegionServers []Server
}

// ReplaceBlocks returns configuration with new content in each block. It keeps every other line.
func (blocks Blocks) ReplaceBlocks(configuration string) (string, error) {
	var output strings.Builder
	hasKind := map[string]bool{}
	openLineNumber := 0 // of the start of the current block, or 0 outside one
	for index, line := range strings.SplitAfter(configuration, "\n") {
		if blockEndPattern.MatchString(line) {
			openLineNumber = 0
		}
		if openLineNumber == 0 {
			output.WriteString(line)
		}
		start := blockStartPattern.FindStringSubmatch(line)
		if start == nil {
			continue
		}
		if openLineNumber != 0 {
			break
		}
		openLineNumber = index + 1
		indentation, kind, template := start[1], start[2], start[3]
		content, err := blocks.formatBlock(kind, template)
		if err != nil {
			return "", fmt.Errorf("line=%d: %w", openLineNumber, err)
		}
		for generatedLine := range strings.Lines(content) {
			output.WriteString(indentation + generatedLine)
		}
		hasKind[kind] = true
	}
	if openLineNumber != 0 {
		return "", fmt.Errorf("line=%d: the block has no `# END`", openLineNumber)
	}
	for _, kind := range []string{routesBlock, regionBlock} {
		if !hasKind[kind] {
			return "", fmt.Errorf("no line is `# BEGIN %s`: start from this release's file in deploy/", kind)
		}
	}
	return output.String(), nil
}

func (blocks Blocks) formatBlock(kind, template string) (string, error) {
	if kind == routesBlock {
		return blocks.Routes, nil
	}
	if !strings.Contains(template, "{address}") {
		return "", errors.New("expected a colon, and a template with {address}")
	}
	servers := blocks.Servers
	if kind == otherRegionsBlock {
		servers = blocks.OtherRegionServers
	}
	var content strings.Builder
	for _, server := range servers {
		content.WriteString(strings.NewReplacer("{name}", server.Name, "{address}", server.Address).Replace(template) + "\n")
	}
	return content.String(), nil
}

package secrets

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	minTokenLength = 16
	// A line "# name: NAME" names the next token. It is a comment to release 0.4.0, so one file serves both releases.
	nameCommentPrefix = "# name: "
	// trailingCommentsKey is no valid name.
	trailingCommentsKey = "\n"
)

var (
	// tokenPattern is the b64token of RFC 6750. It excludes quotes, NAME=TOKEN and unexpanded variables.
	tokenPattern = regexp.MustCompile(`^[\w.~+/-]+=*$`)
	// emptyAssignmentPattern matches a line such as ADMIN_TOKEN=, which tokenPattern takes for padded Base64.
	emptyAssignmentPattern = regexp.MustCompile(`^[A-Z\d]+(_[A-Z\d]+)+=$`)
	nameCommentPattern     = regexp.MustCompile(`(?i)^#+\s*name\s*:(.*)$`)
)

// tokenFile is the content of a file of tokens or keys.
type tokenFile struct {
	tokens []string
	// names has the name of each token that has one.
	names map[string]string
	// comments has the other comment lines, by the name of the token below them, or under trailingCommentsKey.
	comments map[string]string
}

// ReadTokens returns the tokens of a file, at least one. It ignores blank lines, surrounding spaces and lines that start with '#'.
func ReadTokens(path string) ([]string, error) {
	parsed, err := readTokenFile(path)
	return parsed.tokens, err
}

func readTokenFile(path string) (tokenFile, error) {
	contents, err := readTextFile(path)
	if err != nil {
		return tokenFile{}, err
	}
	parsed, err := parseTokenFile(string(contents))
	if err != nil {
		return tokenFile{}, fmt.Errorf("parse tokens: path=%q %w", path, err)
	}
	return parsed, nil
}

func isToken(text string) bool {
	return len(text) >= minTokenLength && tokenPattern.MatchString(text) && !emptyAssignmentPattern.MatchString(text)
}

func parseTokenFile(text string) (tokenFile, error) {
	parsed := tokenFile{names: map[string]string{}, comments: map[string]string{}}
	var name string // of the next token
	var comments strings.Builder
	for lineIndex, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		switch match := nameCommentPattern.FindStringSubmatch(line); {
		case line == "":
		case match != nil:
			name = normalizeName(match[1])
			if err := validateName(name); err != nil {
				return tokenFile{}, fmt.Errorf("line=%d: %w", lineIndex+1, err)
			}
		case line[0] == '#':
			// A token that is commented out keeps its name from the next one.
			if name != "" && isToken(strings.TrimLeft(line, "# \t")) {
				comments.WriteString(nameCommentPrefix + name + "\n")
				name = ""
			}
			comments.WriteString(line + "\n")
		case !isToken(line):
			return tokenFile{}, fmt.Errorf("line=%d: a token has at least %d characters and no spaces, "+
				"quotes or NAME= prefix: use only letters, digits, -._~+/ and trailing =", lineIndex+1, minTokenLength)
		default:
			parsed.tokens = append(parsed.tokens, line)
			if name != "" {
				parsed.names[line] = name
			}
			parsed.comments[name] += comments.String()
			name = ""
			comments.Reset()
		}
	}
	if len(parsed.tokens) == 0 {
		return tokenFile{}, fmt.Errorf("sizeBytes=%d: the file has no token", len(text))
	}
	parsed.comments[trailingCommentsKey] = comments.String()
	return parsed, nil
}

// formatText puts each comment above the first token of its name, or at the end if that name has none.
func (parsed tokenFile) formatText() string {
	var text strings.Builder
	remainingComments := maps.Clone(parsed.comments)
	for _, token := range parsed.tokens {
		name := parsed.names[token]
		text.WriteString(remainingComments[name])
		delete(remainingComments, name)
		if name != "" {
			text.WriteString(nameCommentPrefix + name + "\n")
		}
		text.WriteString(token + "\n")
	}
	for _, name := range slices.Sorted(maps.Keys(remainingComments)) {
		text.WriteString(remainingComments[name])
	}
	return text.String()
}

// encodeTokenFiles gets comments only for the authority, because they may hold former tokens.
func (shared sharedSecrets) encodeTokenFiles(tokens map[string][]string, comments map[string]map[string]string) (files []file) {
	for _, name := range slices.Sorted(maps.Keys(tokens)) {
		contents := tokenFile{tokens: tokens[name], names: shared.tokenNames, comments: comments[name]}.formatText()
		files = append(files, file{name, []byte(contents)})
	}
	return files
}

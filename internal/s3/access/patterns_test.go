package access

import (
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/versity/versitygw/auth"
)

// listTexts returns every concatenation of up to maxLength elements of alphabet.
func listTexts(maxLength int, alphabet ...string) []string {
	texts := []string{""}
	if maxLength == 0 {
		return texts
	}
	for _, suffix := range listTexts(maxLength-1, alphabet...) {
		for _, character := range alphabet {
			texts = append(texts, character+suffix)
		}
	}
	return texts
}

// checkPattern compares the library's decisions for the bucket "b" and its keys with those of a regular expression.
func checkPattern(t *testing.T, pattern string, keys ...string) {
	expression := strings.NewReplacer(`\*`, ".*", `\?`, ".").Replace(regexp.QuoteMeta(pattern))
	reference := regexp.MustCompile(`(?s)^` + expression + `$`)
	resources := auth.Resources{}
	for _, resource := range markPatterns("b", []string{pattern}) {
		if err := resources.Add(resource); err != nil {
			t.Fatal(err)
		}
	}
	for _, key := range keys {
		text, operand := "b", "b"
		if key != "" {
			text, operand = "b/"+key, "b/"+PrepareMatch("b", key)
		}
		expected := reference.MatchString(text)
		if resources.FindMatch(operand, PrepareMatch) != expected || matchesPattern(pattern, text) != expected {
			t.Fatalf("pattern=%q text=%q: expected=%t", pattern, text, expected)
		}
	}
}

func TestPatternsMatchCharacters(t *testing.T) {
	keys := listTexts(3, "U", "é", "🎬", "*", "/", "\xc3")
	for _, suffix := range listTexts(4, "U", "é", "*", "?", "/") {
		checkPattern(t, "b"+suffix, keys...)
	}
}

func FuzzPatternsMatchCharacters(f *testing.F) {
	f.Add("/v/*??.mp4", "v/*日本.mp4")
	f.Fuzz(func(t *testing.T, suffix, key string) {
		// A regular expression does not distinguish U+FFFD from a byte that is not UTF-8.
		if !strings.ContainsRune(suffix, utf8.RuneError) {
			checkPattern(t, "b"+suffix, key)
		}
	})
}

package access

import (
	"crypto/rand"
	"encoding/hex"
	"path"
	"strconv"
	"strings"
	"unicode/utf8"
)

// In a policy's pattern, "?" matches one character and "*" any number of them. The library compares bytes instead, and
// takes a "*" literally if the text has one at the same position. So it gets patterns and texts in an encoding for
// which its comparison is correct: each character is characterPrefix and the six hexadecimal digits of its code point.
// The prefix is no digit, so a "*" cannot end within a character.
const (
	characterPrefix = "U"
	anyCharacter    = characterPrefix + "??????"
	// EncodedTextPattern is a regular expression for a result of PrepareMatch for a key.
	EncodedTextPattern = "(?:" + characterPrefix + "[0-9a-f]{6})+"
	// invalidByteBase is added to a byte that is not UTF-8, which counts as one character.
	invalidByteBase = utf8.MaxRune + 1
)

// patternMarker starts the key pattern of each Resource in a Selection. No client can learn it.
var patternMarker = rand.Text()

// PrepareMatch converts an operand of the library's comparison of an object key with the pattern of a Resource.
// The library passes both operands to one hook, and patternMarker distinguishes them. The results include the bucket's
// name, because a wildcard can span the slash after it.
func PrepareMatch(bucketName, keyOrPattern string) string {
	if pattern, isPattern := strings.CutPrefix(keyOrPattern, patternMarker); isPattern {
		return encodePattern(pattern)
	}
	return encodeText(bucketName + "/" + keyOrPattern)
}

func encodeText(text string) string {
	encoded := make([]byte, 0, len(text)*len(anyCharacter))
	for text != "" {
		codePoint, sizeBytes := utf8.DecodeRuneInString(text)
		if codePoint == utf8.RuneError && sizeBytes == 1 {
			codePoint = invalidByteBase + rune(text[0])
		}
		encoded = append(encoded, characterPrefix...)
		encoded = hex.AppendEncode(encoded, []byte{byte(codePoint >> 16), byte(codePoint >> 8), byte(codePoint)})
		text = text[sizeBytes:]
	}
	return string(encoded)
}

var wildcardReplacer = strings.NewReplacer(encodeText("*"), "*", encodeText("?"), anyCharacter)

func encodePattern(pattern string) string { return wildcardReplacer.Replace(encodeText(pattern)) }

// DecodeText returns the "BUCKET/KEY" of a match of EncodedTextPattern, with U+FFFD for each byte that is not UTF-8.
func DecodeText(encoded string) string {
	var text strings.Builder
	for _, digits := range strings.Split(encoded, characterPrefix)[1:] {
		codePoint, _ := strconv.ParseInt(digits, 16, 32) // EncodedTextPattern permits only valid numbers.
		text.WriteRune(rune(codePoint))
	}
	return text.String()
}

func matchesPattern(pattern, text string) bool {
	isMatch, _ := path.Match(encodePattern(pattern), encodeText(text)) // No encoded pattern is malformed.
	return isMatch
}

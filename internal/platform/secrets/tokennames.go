package secrets

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

var (
	tokenNamePattern = regexp.MustCompile(`^[^\pC\p{Zl}\p{Zp}\x{FFFD}]{1,64}$`)
	// defaultNamePattern matches the TokenDescription.Name of a token without a name.
	defaultNamePattern = regexp.MustCompile(`^(admin|upload|delete|gateway|list):[\da-f]{8}$`)
)

func normalizeName(name string) string {
	isPadding := func(character rune) bool { return unicode.IsSpace(character) || character == '"' || character == '\'' }
	return norm.NFC.String(strings.ToLower(norm.NFC.String(strings.TrimFunc(name, isPadding))))
}

func validateName(name string) error {
	if !tokenNamePattern.MatchString(name) || defaultNamePattern.MatchString(name) {
		return fmt.Errorf("name=%.80q must have 1 to 64 printable characters, and not the form KIND:DIGEST of a token without a name", name)
	}
	return nil
}

func getTokenKind(fileName string) string { return strings.TrimSuffix(fileName, ".tokens") }

// TokenDescription identifies a valid token without revealing it.
type TokenDescription struct {
	// Name is the caller in audit lines. For a token without one, it is the kind and the start of the token's SHA-256.
	Name string `json:"name"`
	Kind string `json:"kind"`
}

func (shared sharedSecrets) describeToken(fileName, token string) TokenDescription {
	kind, digest := getTokenKind(fileName), sha256.Sum256([]byte(token))
	return TokenDescription{Name: cmp.Or(shared.tokenNames[token], fmt.Sprintf("%s:%x", kind, digest[:4])), Kind: kind}
}

// indexTokenNames keys the names by digest, so the duration of a lookup reveals nothing about a token.
func (shared sharedSecrets) indexTokenNames() map[[sha256.Size]byte]string {
	names := map[[sha256.Size]byte]string{}
	for _, fileName := range slices.Backward(tokenFiles) { // A token of several kinds counts as the first.
		for _, token := range shared.tokens[fileName] {
			names[sha256.Sum256([]byte(token))] = shared.describeToken(fileName, token).Name
		}
	}
	return names
}

// GetTokenName returns the TokenDescription.Name of a valid token of any kind, or "".
func (credentials *Credentials) GetTokenName(token string) string {
	return credentials.current.Load().namesByDigest[sha256.Sum256([]byte(token))]
}

// ListTokens describes the valid tokens, in the order of their files.
func (authority *Authority) ListTokens() (descriptions []TokenDescription) {
	for _, fileName := range tokenFiles {
		for _, token := range authority.shared.tokens[fileName] {
			descriptions = append(descriptions, authority.shared.describeToken(fileName, token))
		}
	}
	return descriptions
}

// IssueToken generates a token with a name, and appends it to the file of kind.
func (authority *Authority) IssueToken(kind, name string) (token string, err error) {
	fileName := normalizeName(kind) + ".tokens"
	name = normalizeName(name)
	switch err := validateName(name); {
	case !slices.Contains(tokenFiles, fileName):
		return "", fmt.Errorf("kind=%q is not admin, upload, delete, gateway or list", kind)
	case err != nil:
		return "", err
	case slices.Contains(authority.ListTokens(), TokenDescription{Name: name, Kind: getTokenKind(fileName)}):
		return "", fmt.Errorf("%s already has a token with name=%q", fileName, name)
	}
	token = authority.shared.generateToken(name)
	tokens := slices.Concat(authority.shared.tokens[fileName], []string{token})
	return token, authority.replaceTokens(map[string][]string{fileName: tokens})
}

// RevokeToken invalidates every token that has the TokenDescription.Name name.
func (authority *Authority) RevokeToken(name string) error {
	changedFiles := map[string][]string{}
	for _, fileName := range tokenFiles {
		tokens := authority.shared.tokens[fileName]
		remainingTokens := slices.DeleteFunc(slices.Clone(tokens), func(token string) bool {
			return authority.shared.describeToken(fileName, token).Name == normalizeName(name)
		})
		if len(remainingTokens) == len(tokens) {
			continue
		}
		if len(remainingTokens) == 0 {
			return fmt.Errorf("name=%q has the only token in %s: issue another first", name, fileName)
		}
		changedFiles[fileName] = remainingTokens
	}
	if len(changedFiles) == 0 {
		return fmt.Errorf("no token has name=%q; 'coralreel secrets list-tokens' prints the names", name)
	}
	return authority.replaceTokens(changedFiles)
}

// generateToken records the name of the new token, which may be empty.
func (shared sharedSecrets) generateToken(name string) string {
	token := rand.Text()
	shared.tokenNames[token] = name
	return token
}

// listCurrentTokens returns the first token of each name in a file. The tokens without a name count as one.
func (shared sharedSecrets) listCurrentTokens(fileName string) (tokens []string) {
	isListed := map[string]bool{}
	for _, token := range shared.tokens[fileName] {
		if !isListed[shared.tokenNames[token]] {
			tokens = append(tokens, token)
		}
		isListed[shared.tokenNames[token]] = true
	}
	return tokens
}

package provision

import (
	"errors"
	"os"

	"github.com/gofrs/flock"

	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// lockedAuthority excludes the other commands that change an output directory, until it is closed. Each of them
// writes whole files from its own reading of the authority.
type lockedAuthority struct {
	*secrets.Authority
	lock *flock.Flock
}

// lockAuthority waits for the other commands, and then reads the authority of outputDirectory.
func lockAuthority(outputDirectory string) (lockedAuthority, error) {
	directory := GetAuthorityDirectory(outputDirectory)
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return lockedAuthority{}, err
	}
	authority, err := secrets.LoadAuthority(directory)
	if err != nil {
		return lockedAuthority{}, errors.Join(err, lock.Close())
	}
	return lockedAuthority{authority, lock}, nil
}

func (authority lockedAuthority) Close() error { return authority.lock.Close() }

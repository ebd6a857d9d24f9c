package commandline

import (
	"io"
	"os"
	"sync/atomic"
)

// checkedOutput is the standard output of every command. It keeps the first error, which fails the command.
type checkedOutput struct {
	io.Writer
	firstErr atomic.Pointer[error]
}

func (output *checkedOutput) Write(data []byte) (int, error) {
	byteCount, err := output.Writer.Write(data)
	if err != nil {
		output.firstErr.CompareAndSwap(nil, new(err))
	}
	return byteCount, err
}

// GetFile returns the file behind a standard stream of a command, or nil if it has none.
func GetFile(stream any) *os.File {
	if output, isChecked := stream.(*checkedOutput); isChecked {
		stream = output.Writer
	}
	file, _ := stream.(*os.File)
	return file
}

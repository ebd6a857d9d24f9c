package etcdmember

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"runtime/debug"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// CheckDatabase reads the whole database of a stopped member. On a damaged one, etcd would end the process
// from a goroutine of its own, without calling Options.OnPanic.
func CheckDatabase(directory string) (err error) {
	path := datadir.ToBackendFileName(directory)
	// bbolt maps the file, so a truncated file or a bad sector is a memory fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			err = fmt.Errorf("check etcd database: path=%q: %w", path, err)
		}
	}()
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	if errors.Is(err, fs.ErrNotExist) {
		return nil // etcd replays its log, or calls Options.OnPanic.
	}
	if err != nil {
		return err
	}
	if err := database.View(checkTransaction); err != nil {
		return err // The file stays mapped, because a goroutine of a failed Tx.Check may still read it.
	}
	return database.Close()
}

func checkTransaction(transaction *bbolt.Tx) error {
	// This comes first, because Tx.Check reads in goroutines whose faults cannot be recovered.
	err := transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
		return bucket.ForEach(func(key, value []byte) error {
			if !bytes.Equal(bucket.Get(key), bytes.Clone(value)) {
				return fmt.Errorf("bucket=%q has keys out of order", name)
			}
			if bytes.Equal(name, schema.Key.Name()) {
				return checkRevision(value)
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	for checkErr := range transaction.Check() {
		err = checkErr
	}
	return err
}

func checkRevision(encodedRevision []byte) error {
	var revision mvccpb.KeyValue
	err := proto.Unmarshal(encodedRevision, &revision)
	if err == nil && string(revision.Key) == mapKey {
		_, err = clustermap.Decode(revision.Value)
	}
	return err
}

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// objectPrefixBytes is the length of the kind and the bucket ID in the key of an object's row.
const objectPrefixBytes = 9

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type indexRow struct{ key, summary, content []byte }

// copyRows adds the remaining keys of l to an index of coralreel-s3 that has only the first ones, in the order in which
// put would upload them. That takes a fraction of the time of uploads. The objects must have no extents.
func (l *library) copyRows(ctx context.Context, location string) error {
	database, err := sqldb.Open(location)
	if err != nil {
		return err
	}
	defer database.Close()
	var uploaded []indexRow
	const selectObjects = "SELECT row_key, summary, content FROM s3_rows WHERE content IS NOT NULL"
	err = database.Query(ctx, selectObjects, nil, func(scan sqldb.ScanFunc) error {
		uploaded = append(uploaded, indexRow{})
		last := &uploaded[len(uploaded)-1]
		return scan(&last.key, &last.summary, &last.content)
	})
	if err != nil || len(uploaded) == 0 {
		return errors.Join(errors.New("read the uploaded objects"), err)
	}
	const transactionRowCount = 500_000
	for index := len(uploaded); index < l.objectCount; {
		var values []any
		for endIndex := min(index+transactionRowCount, l.objectCount); index < endIndex; index++ {
			copied := uploaded[index%len(uploaded)]
			copied.key = []byte(string(copied.key[:objectPrefixBytes]) + formatKey(index))
			values = append(values, copied.key, copied.computeChecksums(), copied.summary, copied.content)
		}
		err := sqldb.RunLongTransaction(ctx, database, func(q sqldb.Querier) error {
			return sqldb.InsertTuples(ctx, q, "INSERT INTO s3_rows %s", 4, values)
		})
		if err != nil {
			return err
		}
	}
	_, err = database.Execute(ctx, "UPDATE s3_usage SET object_count = ?, object_bytes = ?", l.objectCount, l.objectCount*l.fixedBytes)
	return err
}

// computeChecksums follows schema 2 of the index.
func (r indexRow) computeChecksums() (checksums []byte) {
	var checksum uint32
	for _, field := range [][]byte{r.key, r.summary, r.content} {
		checksum = crc32.Update(checksum, checksumTable, field)
		checksums = binary.BigEndian.AppendUint32(checksums, checksum)
	}
	return checksums
}

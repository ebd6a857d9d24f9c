// Command library writes cold videos of 16 bytes straight into the stores of a stopped local cluster. That is far cheaper
// than uploading and demoting them. bench/library.sh uses it.
//
// A video is determined by its number, so separate runs can give the same videos to different nodes, and print their IDs.
package main

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/repair"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
)

const (
	videoBytes = 16
	batchCount = 8192
)

type video struct {
	id        videoid.ID
	fragments [][]byte // By slot.
}

type generator struct {
	directory  string
	clusterMap *clustermap.Map
	signer     *videoid.Signer
}

func main() {
	directory := flag.String("dir", os.Getenv("CORALREEL_DIR"), "directory of the local cluster, whose slots must not have moved")
	first := flag.Int("first", 0, "number of the first video")
	count := flag.Int("count", 0, "number of videos")
	nodePattern := flag.String("nodes", "", "regular expression that selects the names of the nodes")
	printsIDs := flag.Bool("print", false, "print the IDs, and store nothing")
	flag.Parse()
	library, err := newGenerator(*directory)
	if err == nil && *printsIDs {
		err = library.printIDs(*first, *first+*count)
	} else if err == nil {
		err = library.storeVideos(*nodePattern, *first, *first+*count)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func loadConfiguration(directory, nodeName string) (config.Config, error) {
	return config.Load(filepath.Join(provision.GetNodeDirectory(filepath.Join(directory, "deployment"), nodeName), provision.ConfigFileName), nil)
}

func newGenerator(directory string) (*generator, error) {
	configuration, err := loadConfiguration(directory, "east-0")
	if err != nil {
		return nil, err
	}
	credentials, err := secrets.LoadCredentials(configuration.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	encodedMap, err := os.ReadFile(configuration.MapFile)
	if err != nil {
		return nil, err
	}
	clusterMap, err := clustermap.Decode(encodedMap)
	return &generator{directory, clusterMap, videoid.NewSigner(credentials.GetClusterKey())}, err
}

func (library *generator) issueID(number int) (id videoid.ID, content []byte) {
	random := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number)))
	content = random[videoid.KeyBytes:]
	fields := videoid.Fields{
		Group: uint32(number % len(library.clusterMap.Groups)), Key: [videoid.KeyBytes]byte(random[:]),
		SizeBytes: videoBytes, CreatedAt: time.Unix(1e9, 0),
	}
	_, fields.RootDigest = videoid.ComputeManifest(content)
	return library.signer.Issue(fields), content
}

func (library *generator) printIDs(first, end int) error {
	output := bufio.NewWriter(os.Stdout)
	for number := first; number < end; number++ {
		id, _ := library.issueID(number)
		fmt.Fprintln(output, id)
	}
	return output.Flush()
}

// storeVideos writes one group at a time, which spares the index most of its compactions.
func (library *generator) storeVideos(nodePattern string, first, end int) (err error) {
	pattern, err := regexp.Compile(nodePattern)
	if err != nil {
		return err
	}
	stores := map[clustermap.NodeIndex]blobstore.Store{}
	for index, node := range library.clusterMap.Nodes {
		if !pattern.MatchString(node.Name) {
			continue
		}
		store, openErr := library.openStore(node.Name)
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, store.Close()) }()
		// Otherwise the node searches its whole index for missing heads, during the measurements.
		if err := store.SetValue(repair.HeadsCompleteName, repair.EncodeHeadLayout(head.Layout{})); err != nil {
			return err
		}
		stores[clustermap.NodeIndex(index)] = store
	}
	for offset := range min(len(library.clusterMap.Groups), end-first) {
		videos, err := library.encodeGroup(first+offset, end)
		if err != nil {
			return err
		}
		var writes errgroup.Group
		for slot, holders := range library.clusterMap.Groups[videos[0].id.GetGroup()].Slots {
			if store := stores[holders.Node]; store != nil {
				writes.Go(func() error { return library.putRecords(store, slot, videos) })
			}
		}
		if err := writes.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (library *generator) openStore(nodeName string) (*diskstore.DiskStore, error) {
	configuration, err := loadConfiguration(library.directory, nodeName)
	if err != nil {
		return nil, err
	}
	return diskstore.Open(diskstore.Options{
		FastDirectories: configuration.Storage.FastDirectories, CapacityDirectories: configuration.Storage.CapacityDirectories,
		ClusterID: library.clusterMap.ClusterID, NodeName: nodeName,
	})
}

// encodeGroup returns the videos below end that are in the group of video first.
func (library *generator) encodeGroup(first, end int) (videos []video, err error) {
	group := uint32(first % len(library.clusterMap.Groups))
	codec, slots := erasure.NewCodec(library.clusterMap.GetWidth(group)), uint64(library.clusterMap.GetAllSlots(group))
	for number := first; number < end; number += len(library.clusterMap.Groups) {
		id, content := library.issueID(number)
		stripe := codec.StartStripe(id, nil, slots, make([]byte, codec.GetStripeBytes(id, slots)))
		if err := stripe.AppendChunk(content); err != nil {
			return nil, err
		}
		videos = append(videos, video{id, stripe.Fragments})
	}
	return videos, nil
}

func (library *generator) putRecords(store blobstore.Store, slot int, videos []video) error {
	group := videos[0].id.GetGroup()
	profile := uint32(erasure.NewCodec(library.clusterMap.GetWidth(group)).GetProfile())
	var records []blobstore.Record
	for batch := range slices.Chunk(videos, batchCount) {
		records = records[:0]
		for _, stored := range batch {
			key := localstore.GetFragmentKey(stored.id, slot)
			records = append(records, blobstore.Record{Key: key, Profile: profile, Payload: stored.fragments[slot]})
			if library.clusterMap.GetCandidateSlots(group).Has(slot) {
				records = append(records, blobstore.Record{Key: blobstore.Key{ID: stored.id, Kind: blobstore.KindCommitMarker}})
			}
		}
		if err := errors.Join(store.Put(records)...); err != nil {
			return err
		}
	}
	return nil
}

package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/textinput"
)

const videosPath = "/v1/videos"

// Video is the description of a video that its ID contains.
type Video struct {
	ID          string    `json:"id"`
	SizeBytes   int64     `json:"size_bytes"`
	ContentType string    `json:"content_type"`
	CreatedAt   time.Time `json:"created_at"`
}

// ParseID decodes an ID without contacting the cluster, so it does not tell
// whether the video exists. Like every method that takes an ID, it ignores
// surrounding white space and accepts the URL of a video, whose host is unused.
func ParseID(text string) (Video, error) {
	id, err := parseID(text)
	if err != nil {
		return Video{}, err
	}
	return describeVideo(id), nil
}

func parseID(text string) (videoid.ID, error) {
	text = textinput.TrimText(text)
	// The rest of this function would discard all but one of them, as a directory, an extension or a query.
	if hasSeveralIDs(text) {
		return videoid.ID{}, fmt.Errorf("%w %.20q: it has several IDs; pass each separately", ErrInvalidID, text)
	}
	if strings.Contains(text, "/") {
		if !strings.Contains(text, "://") {
			text = "//" + text
		}
		if parsed, err := url.Parse(text); err == nil {
			text = path.Base(parsed.Path)
		}
	}
	name, _, _ := strings.Cut(text, ".") // Nodes ignore an extension too.
	id, err := videoid.Parse(name)
	if err != nil {
		reason := strings.TrimPrefix(err.Error(), videoid.ErrInvalid.Error()+": ")
		return videoid.ID{}, fmt.Errorf("%w %.20q: %s", ErrInvalidID, text, reason)
	}
	return id, nil
}

// hasSeveralIDs finds the distinct IDs in text whatever separates them.
func hasSeveralIDs(text string) bool {
	// A token in a query parses as an ID at one offset in 256. It is within these bounds, as every issued ID is, at one in 2^32.
	const maxSizeBytes, maxGroup = 1 << 32, 1 << 24
	var first videoid.ID
	for start := 0; start+videoid.TextLength <= len(text); start++ {
		id, err := videoid.Parse(text[start : start+videoid.TextLength])
		if err != nil || id.GetSizeBytes() > maxSizeBytes || id.GetGroup() > maxGroup {
			continue
		}
		if first = cmp.Or(first, id); id != first {
			return true
		}
		start += videoid.TextLength - 1
	}
	return false
}

func describeVideo(id videoid.ID) Video {
	return Video{
		ID:          id.String(),
		SizeBytes:   id.GetSizeBytes(),
		ContentType: id.GetMediaType().String(),
		CreatedAt:   id.GetCreatedAt().UTC(),
	}
}

func getVideoPath(id videoid.ID) string { return videosPath + "/" + id.String() }

// Stat returns the description of a video, after the cluster has confirmed that
// it has enough records of the video. It reads none of their bytes.
func (c *Client) Stat(ctx context.Context, id string) (Video, error) {
	parsedID, err := parseID(id)
	if err != nil {
		return Video{}, err
	}
	head := request{method: http.MethodHead, path: getVideoPath(parsedID), isHedged: true}
	if err := c.executeRequest(ctx, c.findRoute(ctx, parsedID, false), head, nil); err != nil {
		return Video{}, fmt.Errorf("stat video %s: %w", parsedID.GetLabel(), err)
	}
	return describeVideo(parsedID), nil
}

// Demote returns once a video is in the cold tier, unless an operator has pinned it.
// It needs the admin token, or a gateway token for a video of the S3 gateway.
func (c *Client) Demote(ctx context.Context, id string) error {
	parsedID, err := parseID(id)
	if err != nil {
		return err
	}
	demotion := request{
		method:      http.MethodPost,
		path:        getVideoPath(parsedID) + "/release",
		header:      c.newAuthorizedHeader(),
		handlerTime: time.Minute,
	}
	if err := c.executeRequest(ctx, c.findRoute(ctx, parsedID, false), demotion, nil); err != nil {
		return fmt.Errorf("demote video %s: %w", parsedID.GetLabel(), err)
	}
	return nil
}

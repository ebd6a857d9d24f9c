package resumable

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	maxCallbackCount = 16 // in progress at once
	callbackTimeout  = 10 * time.Second
	maxCallbackDelay = 5 * time.Minute
	// callbackRetention is the time after a completion from which a failed callback is not repeated.
	callbackRetention = 7 * 24 * time.Hour
	// maxCallbackResponseBytes is read of a response, so that its connection can be reused.
	maxCallbackResponseBytes = 64 << 10
)

// NewCallbackTransport returns a transport that trusts the system's CAs, and uses no proxy.
func NewCallbackTransport() *http.Transport {
	return &http.Transport{MaxIdleConnsPerHost: maxCallbackCount, IdleConnTimeout: time.Minute}
}

// SetCallbackURL replaces Options.CallbackURL, also for the pending callbacks.
func (service *Service) SetCallbackURL(url string) { service.callbackURL.Store(&url) }

// CheckCallbacks fails unless the node can send a callback.
func (service *Service) CheckCallbacks() error {
	switch {
	case *service.callbackURL.Load() == "":
		return errors.New("a reference needs the setting upload.callback_url")
	case len(service.options.GetCallbackKeys()) == 0:
		return errors.New("a reference needs callback.keys: create them with 'coralreel secrets rotate-callback-keys'")
	}
	return nil
}

func (upload *upload) countPendingCallback() {
	if upload.record.hasPendingCallback() {
		upload.service.metrics.pendingCallbacks.Inc()
	}
}

// deliverCallback makes one attempt, during which it releases the mutex.
func (upload *upload) deliverCallback() error {
	service, state := upload.service, upload.record
	upload.mutex.Unlock()
	sendErr := service.sendCallback(state.ID.ID, state.Reference)
	upload.mutex.Lock()
	if sendErr != nil {
		if service.ctx.Err() != nil {
			return sendErr
		}
		service.metrics.failedCallbacks.Inc()
		if upload.callbackRetry.delay == 0 {
			service.options.Logger.Warn("an upload's callback has failed, and will be repeated", "video", state.ID.GetLabel(), "error", sendErr)
		}
		if time.Since(state.CompletedAt) < callbackRetention {
			return sendErr
		}
		service.options.Logger.Error("an upload's callback is dropped", "video", state.ID.GetLabel(), "reference", state.Reference, "error", sendErr)
		service.metrics.droppedCallbacks.Inc()
	}
	if err := upload.saveRecord(func(state *record) { state.HasCallbackEnded = true }); err != nil {
		return err
	}
	service.metrics.pendingCallbacks.Dec()
	return nil
}

// sendCallback follows no redirect, which would disclose the ID to another host.
func (service *Service) sendCallback(id videoid.ID, reference string) error {
	release, err := service.acquireSlot(service.callbackSlots)
	if err != nil {
		return err
	}
	defer release()
	if err := service.CheckCallbacks(); err != nil {
		return err
	}
	body, _ := json.Marshal(map[string]any{"id": id.String(), "reference": reference, "size_bytes": id.GetSizeBytes()}) // It has only strings and an integer.
	ctx, cancel := context.WithTimeout(service.ctx, callbackTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, *service.callbackURL.Load(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = signCallback(service.options.GetCallbackKeys(), id.GetLabel(), time.Now(), body)
	response, err := service.options.CallbackTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxCallbackResponseBytes) // Only the status matters.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("upload.callback_url answered status=%d", response.StatusCode)
	}
	return nil
}

// signCallback returns the header of Standard Webhooks, with a signature under each of keys.
func signCallback(keys []string, messageID string, sentAt time.Time, body []byte) http.Header {
	timestamp := strconv.FormatInt(sentAt.Unix(), 10)
	var signatures []string
	for _, key := range keys {
		mac := hmac.New(sha256.New, []byte(key))
		mac.Write(fmt.Appendf(nil, "%s.%s.%s", messageID, timestamp, body))
		signatures = append(signatures, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	}
	return http.Header{
		"Content-Type": {"application/json"}, "Webhook-Id": {messageID}, "Webhook-Timestamp": {timestamp}, "Webhook-Signature": {strings.Join(signatures, " ")},
	}
}

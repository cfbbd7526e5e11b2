package main

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	// identifyingPrefixSize is the number of leading body bytes used to identify the version.
	identifyingPrefixSize = 16
	listPageSize          = 100
)

// outcome is the result of one request.
type outcome struct {
	verdict    verdict
	detail     string // description of a stale or wrong response
	errorLabel string // HTTP status or transport error class; empty if there was no error
	byteCount  int64
	isNotFound bool
	// firstByteTime is the arrival of the first body byte of a GET; zero if there was none.
	firstByteTime time.Time
}

// client issues and verifies requests on one connection.
type client struct {
	*connection
	workload *workload
	random   *rand.Rand
	scratch  []byte
}

func classifyError(err error) string {
	var timeoutError interface{ Timeout() bool }
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded), errors.As(err, &timeoutError) && timeoutError.Timeout():
		return "timeout"
	case errors.Is(err, syscall.ECONNREFUSED):
		return "connection_refused"
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF),
		errors.Is(err, syscall.ECONNRESET), errors.Is(err, syscall.EPIPE):
		return "connection_closed"
	case errors.Is(err, errProtocol):
		return "protocol"
	}
	return "transport"
}

// completeRequest releases the response and adds err, or a later transport error, to result.
func (c *client) completeRequest(result outcome, err error) outcome {
	if err == nil {
		err = c.finishResponse()
	}
	if err != nil {
		c.switchEndpoint()
		if result.errorLabel == "" {
			result.errorLabel = classifyError(err)
		}
	}
	return result
}

func (c *client) reportStatusError() outcome {
	return c.completeRequest(outcome{errorLabel: strconv.Itoa(c.response.status)}, nil)
}

func (c *client) createBucket(deadline time.Time) outcome {
	err := c.sendRequest(&request{method: "PUT"}, deadline)
	if err == nil && c.response.status != 200 && c.response.status != 409 {
		return c.reportStatusError()
	}
	return c.completeRequest(outcome{}, err)
}

func (c *client) writeObject(history *keyHistory, isDelete bool, deadline time.Time) outcome {
	number, version := history.beginWrite(c.workload, c.options.seed, isDelete)
	r := request{method: "PUT", escapedKey: history.escapedKey, bodySize: version.size, bodySeed: version.contentSeed}
	if isDelete {
		r.method = "DELETE"
	}
	if err := c.sendRequest(&r, deadline); err != nil {
		return c.completeRequest(outcome{}, err)
	}
	if c.response.status/100 != 2 {
		return c.reportStatusError()
	}
	history.acknowledgeWrite(number, c.response.etagHash)
	return c.completeRequest(outcome{byteCount: version.size}, nil)
}

// verifyHeader checks a response that carries no object bytes against the key's history.
func (c *client) verifyHeader(history *keyHistory, staleBefore uint64, isMatch func(*objectVersion) bool) outcome {
	result := outcome{isNotFound: c.response.status == 404}
	if _, result.verdict = history.findVersion(staleBefore, isMatch); result.verdict != verdictValid {
		result.detail = fmt.Sprintf("status=%d content_length=%d", c.response.status, c.response.contentLength)
	}
	return c.completeRequest(result, nil)
}

func isVersionAbsent(version *objectVersion) bool { return version.isAbsent }

func (c *client) headObject(history *keyHistory, deadline time.Time) outcome {
	staleBefore, _ := history.beginRead()
	if err := c.sendRequest(&request{method: "HEAD", escapedKey: history.escapedKey}, deadline); err != nil {
		return c.completeRequest(outcome{}, err)
	}
	switch c.response.status {
	case 404:
		return c.verifyHeader(history, staleBefore, isVersionAbsent)
	case 200:
		return c.verifyHeader(history, staleBefore, func(version *objectVersion) bool {
			isETagEqual := version.etagHash == 0 || version.etagHash == c.response.etagHash
			return !version.isAbsent && version.size == c.response.contentLength && isETagEqual
		})
	}
	return c.reportStatusError()
}

func (c *client) getObject(history *keyHistory, isRange bool, deadline time.Time) outcome {
	staleBefore, latest := history.beginRead()
	r := request{method: "GET", escapedKey: history.escapedKey}
	offset, rangeBytes := int64(0), c.workload.RangeBytes
	if isRange {
		if latest.size > rangeBytes {
			offset = c.random.Int63n(latest.size - rangeBytes + 1)
		}
		r.byteRange = fmt.Sprintf("bytes=%d-%d", offset, offset+rangeBytes-1)
	}
	if err := c.sendRequest(&r, deadline); err != nil {
		return c.completeRequest(outcome{}, err)
	}
	switch status := c.response.status; {
	case status == 404:
		return c.verifyHeader(history, staleBefore, isVersionAbsent)
	case status == 416 && isRange:
		return c.verifyHeader(history, staleBefore, func(version *objectVersion) bool {
			return !version.isAbsent && version.size <= offset
		})
	case status == 206 && isRange:
		return c.verifyBody(history, staleBefore, offset, func(size int64) (int64, bool) {
			length := selectMinimum(rangeBytes, size-offset)
			return length, length > 0 && c.response.contentRange == fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, size)
		})
	case status == 200:
		// Status 200 is a valid answer to a range only if the range covers the whole object.
		return c.verifyBody(history, staleBefore, 0, func(size int64) (int64, bool) {
			return size, !isRange || offset == 0 && size <= rangeBytes
		})
	case status/100 == 2:
		return c.completeRequest(outcome{verdict: verdictWrong, detail: fmt.Sprintf("status=%d", status)}, nil)
	}
	return c.reportStatusError()
}

// verifyBody identifies the version from the response header and the first body bytes, then compares
// every byte with that version. getExpectedLength maps an object size to the expected body length,
// and to whether the response header is consistent with that size.
func (c *client) verifyBody(history *keyHistory, staleBefore uint64, offset int64, getExpectedLength func(int64) (int64, bool)) outcome {
	data, err := c.readBody(identifyingPrefixSize)
	firstByteTime := time.Now()
	prefix := data[:selectMinimum(int64(len(data)), identifyingPrefixSize)]
	isComplete := err == io.EOF
	version, result := history.findVersion(staleBefore, func(version *objectVersion) bool {
		if version.isAbsent || !matchContent(prefix, version.contentSeed, offset, c.scratch) {
			return false
		}
		length, isConsistent := getExpectedLength(version.size)
		return isConsistent && (c.response.contentLength < 0 || c.response.contentLength == length) &&
			(!isComplete || length == int64(len(data)))
	})
	reportWrong := func(detail string) outcome {
		c.closeSocket()
		return outcome{verdict: verdictWrong, detail: fmt.Sprintf("status=%d content_length=%d content_range=%q: %s",
			c.response.status, c.response.contentLength, c.response.contentRange, detail)}
	}
	if result == verdictWrong {
		source, sourceResult := history.findVersion(staleBefore, func(version *objectVersion) bool {
			return !version.isAbsent && matchContent(prefix, version.contentSeed, offset, c.scratch)
		})
		if sourceResult == verdictWrong {
			return reportWrong(fmt.Sprintf("first bytes %x belong to no written version", prefix))
		}
		return reportWrong(fmt.Sprintf("first bytes %x belong to a version of size %d", prefix, source.size))
	}
	expectedLength, _ := getExpectedLength(version.size)
	length := int64(0)
	for {
		if !matchContent(data, version.contentSeed, offset+length, c.scratch) {
			return reportWrong(fmt.Sprintf("content differs in the %d bytes at offset %d", len(data), offset+length))
		}
		length += int64(len(data))
		if length > expectedLength || err == io.EOF && length < expectedLength {
			return reportWrong(fmt.Sprintf("received %d bytes, expected %d", length, expectedLength))
		}
		if err != nil {
			break
		}
		data, err = c.readBody(1)
	}
	if err == io.EOF {
		err = nil
	}
	detail := ""
	if result == verdictStale {
		detail = fmt.Sprintf("returned a superseded version of size %d", version.size)
	}
	return c.completeRequest(outcome{verdict: result, detail: detail, byteCount: length, firstByteTime: firstByteTime}, err)
}

// listObjects requests one ListObjectsV2 page of the key's directory. It checks the order and the
// prefix of every entry, and the presence and size of the key if the page spans it.
func (c *client) listObjects(history *keyHistory, deadline time.Time) outcome {
	staleBefore, _ := history.beginRead()
	prefix := history.key[:strings.LastIndexByte(history.key, '/')+1]
	query := fmt.Sprintf("list-type=2&max-keys=%d&prefix=%s", listPageSize, escapeURI(prefix, false))
	if err := c.sendRequest(&request{method: "GET", query: query}, deadline); err != nil {
		return c.completeRequest(outcome{}, err)
	}
	if c.response.status != 200 {
		return c.reportStatusError()
	}
	body, err := io.ReadAll(c.body)
	if err != nil || c.limitedBody.N > 0 {
		return c.completeRequest(outcome{}, err)
	}
	var page struct {
		XMLName     xml.Name `xml:"ListBucketResult"`
		IsTruncated bool
		Contents    []struct {
			Key  string
			Size int64
		}
	}
	if err := xml.Unmarshal(body, &page); err != nil {
		return c.completeRequest(outcome{verdict: verdictWrong, detail: "invalid listing: " + err.Error()}, nil)
	}
	previousKey, listedSize := "", int64(-1)
	for _, entry := range page.Contents {
		if entry.Key <= previousKey || !strings.HasPrefix(entry.Key, prefix) {
			detail := fmt.Sprintf("listing of prefix %q has key %q after %q", prefix, entry.Key, previousKey)
			return c.completeRequest(outcome{verdict: verdictWrong, detail: detail}, nil)
		}
		if previousKey = entry.Key; entry.Key == history.key {
			listedSize = entry.Size
		}
	}
	if page.IsTruncated && history.key > previousKey {
		return c.completeRequest(outcome{}, nil)
	}
	return c.verifyHeader(history, staleBefore, func(version *objectVersion) bool {
		return version.isAbsent && listedSize < 0 || !version.isAbsent && version.size == listedSize
	})
}
